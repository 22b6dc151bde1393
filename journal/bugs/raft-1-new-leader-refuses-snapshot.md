# raft-1: a new leader sent no snapshot before its first commit

**Found by** a model that tested the product. With one follower behind the retained log, the crash of the leader stopped the shard indefinitely.

**Cause.** The host sent snapshots only for a leader that had applied an entry of its term, and that entry needed the follower. The
simulation replaced this check together with the transport, so it never ran.

**Fix.** `Node.IsSnapshotRequested` requires only the Raft role and term. The host and the simulation both call it. It has no cost.

**Test.** `TestNewLeaderSendsSnapshotBeforeItsFirstCommit` fails in 5 of 5 seeds with the previous condition.
