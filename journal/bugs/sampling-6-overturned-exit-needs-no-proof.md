# sampling-6: a wiped exiting node that was retired exits without any proof

A model that tested the product found it. After `node retire` and `node reinstate`, an empty node exited with its held pay.

**Cause.** The disqualification deleted the exit's sample. The next one was drawn after the last piece had moved, so it was empty, and passed.

**Fix.** From feature version 5, an exit keeps its sample through a retirement or a disqualification for absence, and the node must prove it after a reinstatement. The open
sample also prevents garbage collection, so an honest node keeps those pieces.

**Test.** `TestReinstatedExitMustProveItsSample`.

**Cost.** The control group keeps up to 1,024 challenges for each node that is disqualified in that way during its exit.

## Nodes that are not exiting

Such a node lost its pending challenges with its disqualification. A reinstatement also asked only for the failures of the last 48 hours before it, so a suspended node could
outwait them offline. Once repair had replaced its pieces, nothing was left to ask.

**Fix.** From feature version 5, a retired or absent node keeps its pending challenges, whose clocks restart. They prevent garbage collection, and are scored as usual after a
reinstatement. Failures that still violate a rule must be proven at any age.

**Tests.** `TestReinstatedNodeMustAnswerItsPendingChallenges` and `TestSuspendedNodeThatStaysOfflineMustStillProveItsFailures`.

On separate processes, a wiped node was suspended within 45 s of its reinstatement. Without the fix it stayed online.

**Cost.** The control group keeps up to 32 challenges, about 5 kB by calculation, for each node that has vanished.
