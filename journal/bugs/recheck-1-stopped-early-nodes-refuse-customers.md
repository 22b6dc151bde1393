# 18 stopped early nodes made a cluster with 50 healthy ones refuse every customer

**Found by** a model that tested the fix of [points-2](points-2-stopped-first-node-refuses-all-customers.md).

**Cause.** The first usable fleet was recorded at the 35th join, although 18 of those nodes were offline. It had no quorum, and ended the exemption.

**Fix.** That fleet needs 35 reachable nodes.

**Test.** `TestOfflineNodesMakeNoFirstUsableFleet`.
