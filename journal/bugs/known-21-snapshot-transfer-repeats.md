# known-21: snapshots repeated over a sufficient link

**Found by** a model that tested the product. A transfer of 80 s was followed by the next, while `wait` called the replica recovered. That part is
[raft-2](raft-2-safe-to-stop-counts-cut-off-voter.md).

**Cause.** The leader kept at most 8 times the group's share of the retained log, 24 MB, although the other groups used none of theirs.

**Fix.** A group with a lagging, reachable replica may use what the other groups leave of 1.5 GB. Followers keep those entries too, and no
leadership moves for balance during a snapshot.

**Failed attempt.** With the larger limit on the leader only, the script still saw two snapshots. Three seconds after the first, the
leadership moved for balance to a follower that had truncated its log.

**Test.** `TestLongSnapshotTransferIsNotRepeated` fails without the larger limit, and without the followers' part.

**Cost and limit.** Followers use that memory too while a replica lags. A transfer during which the groups write over 1.5 GB is still repeated.
The log is in memory, so avoiding that would mean slowing the writes or reading old entries from the disk; neither was tried.
`TestTransferThatOutlastsAllRetentionIsNotRepeated` is an expected failure.
