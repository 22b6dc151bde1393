# core-5: nodes at one IP address counted as many subnets if their heartbeats came from different ones

**Found by** a model that tested the product. With 84 such nodes, status showed a health of 80, and the loss of that host made 20 of 20 objects unreadable.

**Cause.** A node's subnet came only from the source address of its heartbeats.

**Fix.** From feature version 3, nodes that serve in one subnet count as one subnet; [service-1](service-1-paired-relays-multiply-subnets.md)
corrects the first attempt. Using only the serving address would instead let one machine
with many relays pass for many subnets.

**Not covered.** A machine with a separate subnet for both directions of each node cannot be recognized. Region rules and `--subnet` use the source address.
Nodes that joined before the upgrade are corrected by the next join or change of address, or by any `node assign`.

**Test.** `TestNodesShareASubnetByEitherOfTheirAddresses` fails without the fix.

**Cost.** A join or a change of address visits every node's record. Nodes behind one relay hold one piece of a segment together.
