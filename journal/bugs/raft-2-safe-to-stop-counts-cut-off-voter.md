# raft-2: safe-to-stop counted a voter that was cut off

**Found by** a model that tested the product. With c cut off, the command approved the stop of b, and all 129 groups lost their leaders.

**Cause.** A voter counted unless it was passive after a restart.

**Fix.** A leader reports the replicas that lack an entry which it committed one to two seconds ago. A limit in entries would miss a hung disk
in an idle group for minutes. `safe-to-stop` counts a voter only if the leader does not report it and it follows a leader by its own account, and
requires one remaining voter that reaches a quorum. `wait` also waits for lagging learners.

**Test.** `TestVoterThatCannotAcknowledgeIsNotCounted` and `TestLeaderReportsFollowerThatAcknowledgesNothing`.

**Limit.** A fault of the last three seconds was missed until [K22](K22-operator-views.md). A leader of 7556186 reports no lag, so only the voter's own account counts there.
