# tally-1: a leader with a hung disk kept its groups for twice the length of an earlier outage

**Found by** a model that tested the fix for [equally slow disks](lead-equally-slow-disks-depose-leaders.md), which caused it.

**How it showed.** With production defaults, one coordinator's disk hung while the others' syncs took 1 s, and two of those were paused for 45 s.
The hung one stepped down 98 s after their return, and 429 of 721 probes failed. Nothing was lost, and no read was stale.

**Cause.** A leader stepped down once a write had taken three times as long as on a quorum. The quorum's time included its outage.

**Fix.** It also steps down once a quorum has been ahead of the write for 8 s. The same script then showed a step-down after 11 s, and none of 991 probes failed.

**Cost.** Equal disks can again depose their leaders if each sync takes over 8 s.

**Test.** `TestEarlierOutageDoesNotDelayAStepDown`.
