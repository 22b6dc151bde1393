# quorum-2: one lagging coordinator made every other one keep 3 GiB of log

**Found by** a model that tested the fix of [known-21](known-21-snapshot-transfer-repeats.md), which caused it. Healthy coordinators reached
7.4 GiB of resident memory, against 5.3 GiB at 7556186.

**Cause.** Followers got the leader's minimum of 8 times a group's share, whatever the shared limit said.

**Fix.** A follower uses only what the shared limit leaves. When all groups lag at once, a new leader may thus need to send a snapshot, as at 7556186.

**Test.** `TestLaggingMemberBoundsTheLogsOfTheOthers`.
