# zones-2: a returned zone stays replaced while two other coordinators are down

**Found by** a model that tested the product with `coordinator.replace_after=5s`. After 30 s, 7 of 9 coordinators ran and groups had 3 active voters.

**Cause.** A replaced member has no control state, so it used the setting's default. Its reports, which the majority needed, came 1 to 5 minutes late.

**Fix.** Such a member uses the timeout in the control leader's gossip. The simulation had given every member the configured value, and no longer does.

**Test.** `TestReturnedZoneCompletesTheMajorityForItsOwnRecovery`.
