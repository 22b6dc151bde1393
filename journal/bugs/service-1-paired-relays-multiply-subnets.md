# service-1: the first fix of core-5 let one machine count as many subnets

A model that tested that fix found it. 60 nodes with one source address served in pairs in 30 subnets, and their loss made 20 of
20 objects unreadable.

**Cause.** A shared serving subnet replaced the source subnet, which was then not limited.

**Fix.** Each node that has not left joins its two subnets, and every connected set of subnets has one ID.

**Test.** `TestSharedServingSubnetsDoNotHideASharedSource`.

**Cost.** A join visits every record twice. Chains of shared relays merge independent hosts, which lowers health rather than
overstating it.
