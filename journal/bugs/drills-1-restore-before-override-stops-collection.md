# drills-1: garbage collection stopped after the restore of a backup that preceded an override

**Found by** a model that tested restores and overrides. Cycles completed without an error, but no node trashed a piece.

**Cause.** An override moves a shard's time to the wall clock, if that is later, plus an hour. The restore assumed that no shard had advanced
faster than real time since the backup. Nodes ignore a filter that is older than their last one.

**Fix.** The shards start 4 hours after the latest of three times: that of the backup plus its age, the wall clock, and the start time of the last
restore in the secrets plus its age.

**Open.** A backup cannot know how many overrides followed it. Each beyond the fourth still delays collection by an hour. So does each one
after an earlier restore, if `--dir` lacks the secrets that this restore wrote. No data is lost.

**Rejected.** A node that accepts an older filter of a new history needs an upgrade, and loses a guard against outdated filters. A time from the
nodes' reports would trust them. Neither was built.

**Cost.** Each restore puts the shards 4 hours further ahead of control time. A later reconciliation lists the pieces of that many more hours.

**Test.** `TestRestoredShardsStartAfterTheTimeOfEveryLostHistory`, with five overrides as an expected failure.
