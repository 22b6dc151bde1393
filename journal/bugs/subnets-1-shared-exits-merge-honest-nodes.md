# subnets-1: a few shared VPN exits merged thousands of honest nodes into one subnet

**Found by** a model that read the fix of [service-1](service-1-paired-relays-multiply-subnets.md). In a generated fleet of 20,000 nodes, a tenth connect through one of 10 exits.
3,128 nodes then had one subnet ID, so they held one piece of a segment together and divided one node's share. About 1,100 of them used no exit. It was not repeated on processes.

**Cause.** Every connected set of subnets had one ID. A node that used an exit joined its neighbors to it, and two such nodes in one /24 joined two exits.

**Fix.** From feature version 4, a node belongs to the one of its two subnets that has more nodes, or to its source subnet if both counts have the same bit length. The largest
subnet of that fleet has 220 nodes, the users of one exit. Each new subnet is a part of an old one, so no health falls. An upgraded cluster changes at its next join, change of address or
`node assign`.

**Rejected.** Exact counts would recheck all of a proxy's nodes at each join. Treating both addresses as domains of their own would make the number of pieces a maximum matching.

**Cost.** A subnet can now have one piece for itself and one for each larger relay or exit that its nodes use.

**Tests.** `TestSharedExitsDoNotMergeTheNeighborsOfTheirUsers` logs both figures. `TestIncrementalSubnetsEqualTheFullComputation` crosses the upgrade at every step.
