# fleet-1: reinstated nodes at one address counted as many subnets

**Found by** a model that tested the fix of core-5. After a retirement, an unrelated join and a reinstatement, one host got 24 of 40 pieces, and its loss made
20 of 20 objects unreadable.

**Cause.** A disqualified or exited node connects no subnets, but only joins, address changes and assignments recomputed them.

**Fix.** An entry that makes a node final or reinstates it recomputes them too.

**Test.** `TestSubnetsFollowADisqualificationAndItsReversal` fails without the fix, and `TestSubnetsSeparateWhenTheConnectingNodeHasExited` covers an exit. **Cost:** such an entry visits all node records once.
