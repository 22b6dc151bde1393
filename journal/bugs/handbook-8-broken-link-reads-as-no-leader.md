# handbook-8: with one broken link, `coordinator list` said "no leader"

**Found by** a model that tested the product. Every group had a leader.

**Cause.** The reason for which one replica waits was worded as a fact about its group.

**Fix.** It says that this replica lacks contact with a leader. There was no failed attempt, and no cost.

**Test.** The replication simulation's scenario without a quorum expects that text.
