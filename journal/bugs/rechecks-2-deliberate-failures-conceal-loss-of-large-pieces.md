# rechecks-2: a node that refuses one small piece in ten conceals the loss of its large ones

A model that tested the fix of [a lead](lead-verification-omits-small-pieces.md) found this regression. Three of five nodes that no worker reached
dropped 84% of their bytes and stayed paid.

**Cause.** While the sum of the gateways' challenges was positive, every draw had the weighting of the first failure. The node chose that
failure, and kept the sum positive.

**Fix.** Each weighting has its own sum, and the draws alternate. A weighting repeats only until two challenges in a row are served, or while its
sum keeps the node unpaid.

**Test.** `TestFailuresOfOneWeightingDoNotStopTheDrawsOfTheOther`.

**Cost.** A single failure is followed by about 16 challenges instead of 9.

**Replaced.** The pay of a node that no worker reaches is now [deferred](../deferred-pay.md), whatever it serves to the gateways. That deletes
this mechanism, its tests and its remaining cases. `TestPayOfANodeThatNoWorkerReachesIsDeferred` has the scenario.
