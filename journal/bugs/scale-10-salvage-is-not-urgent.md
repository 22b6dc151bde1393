# scale-10: repairable segments below a health of 29 went last

**Found by** a model that tested the product. After the suspension of two regions that still served, 285 of 300 segments stayed below 29 for 45 s,
while healthier ones were repaired at the ordinary limit.

**Cause.** Every salvage attempt had the last rank and a twentieth of the bytes, because hopeless ones had once taken the whole limit.

**Fix.** If 29 pieces that are not known to be lost are on online nodes, the attempt has the rank of an urgent repair, and so the emergency limit.
The queue demotes a segment after 3 failures in a row. It demotes all after 256 failures that successes have not made up for, until the next success.
Ranking by the nodes' facts alone was rejected: attempts on nodes that never answer mark no piece lost, and would lead the queue for ever.

**Tests.** The property test of rebuild-1 fails without the fix. `TestFailingSalvageYieldsToRepairsUntilAnAttemptSucceeds` covers the demotion.

**The last exception.** A segment with 52 or more healthy pieces was never urgent, although one owner, region or subnet could hold nearly all. After 70 of a grown
fleet's first nodes were given one owner, 325 of 400 segments were still below 41 after 25 s, at the ordinary limit. Urgency now follows the health alone, and they took 8 s.
The cost: a wrong assignment that the operator confirms starts repair that does not yield to customers. `TestLowHealthFromAChangeOfTopologyIsUrgent` replaces the test that required the exception.
