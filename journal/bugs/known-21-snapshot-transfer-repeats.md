# known-21: snapshots repeated over a sufficient link

**Found by** a model that tested the product. A transfer of 80 s was followed by the next, while `wait` called the replica recovered. That part is
[raft-2](raft-2-safe-to-stop-counts-cut-off-voter.md).

**Cause.** The leader kept at most 8 times the group's share of the retained log, 24 MB, although the other groups used none of theirs.

**Fix.** A group with a lagging, reachable replica may use what the other groups leave of 1.5 GB. Followers keep those entries too, and no
leadership moves for balance during a snapshot.

**Failed attempt.** With the larger limit on the leader only, the script still saw two snapshots. Three seconds after the first, the
leadership moved for balance to a follower that had truncated its log.

**Beyond any retention.** That still repeated a transfer during which the groups wrote over 1.5 GB. Slowing the writes would let one slow follower
stop a shard, and reading old entries from the disk would make Raft wait for it. Instead, a sender whose log is about to drop the entries after
its snapshot opens a new view, and appends a *delta*: the rows in which the two views differ. It repeats that until the log suffices. If the link
is faster than the writes, each delta is smaller than the last. Otherwise no method can catch up, and the sender stops so that other groups get the
link. The receiver installs only the last state, so Raft sees one ordinary, later snapshot.

The first version sometimes sent a second, useless snapshot, because Raft continues from the index that it requested if a heartbeat response
precedes the acknowledgement. A leader whose log lacks that index waits up to 10 s for the acknowledgement.

**A second cause.** The script later failed once, then in 1 of 2 runs on an earlier commit. The leadership had moved away and back while the
replica read the log. On the slow link, the votes of the new term overtook the queued appends of the leader's first term. The follower answered
those with its term and index 0, which Raft took for the end of its log. A leader now ignores that answer unless its term is higher. With the
return of the leadership forced, separate processes began a second snapshot in 2 of 2 runs before the change, and in 0 of 2 after it.
`TestAppendOfAnEarlierTermCausesNoSnapshot` fails without it.

**Tests.** `TestLongSnapshotTransferIsNotRepeated` fails without the larger limit, and without the followers' part.
`TestTransferThatOutlastsAllRetentionIsNotRepeated` (simulated) and `TestSnapshotIncludesTheWritesThatTheLogDropsDuringItsTransfer` (hosts with real
disks and connections, and a tiny retention) fail without deltas. `TestDeltasProduceTheLastView` covers their content. No run wrote 1.5 GB.
Seeds 400000 to 404999 pass in both random simulations, with about 8,000 deltas in each.

**Cost.** Followers use that memory too while a replica lags. Each delta reads its shard twice on the sender. Deltas extend the snapshot stream,
so they need feature version 3.
