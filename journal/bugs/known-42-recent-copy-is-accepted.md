# known-42: a copy that lacks the last pieces is accepted as current (partly fixed)

The journal recorded it from reading the code, and a model reproduced it in a test. A copy of a running node was accepted after
the original had stored another piece and stopped. Any outdated copy also confirmed puts until its first heartbeat was refused,
and the original lacked those pieces.

**Cause.** The counter advanced at most once per `node.offline_timeout`, and puts did not depend on its check.

**Fix.** A node that has stored pieces obtains, saves and reports a counter when it stops. A put waits up to 2 s for the first
accepted heartbeat of the process, and is otherwise refused as unavailable. Reads do not wait. A copy whose logs are older than
its manifest is refused by the [inventory](node-1-incomplete-copy-runs.md).

**Open.** After a crash, a stop without a reachable coordinator, or a stop within one timeout of an address change, a copy that
lacks only the pieces since the last reported counter is accepted. It equals what the original was at that time, so only a record
outside the node can tell them apart.
A program of a299222 has no counter and stays accepted, because an upgrade must be reversible.

**Why no check at the start suffices.** Compare a node that crashes at time t and is then moved, with one that is copied at t, confirms a piece
and crashes. The first must start. Both directories are equal, and while the uploader has not committed, so is the state of every group. Inode
numbers would refuse the first node as well, and miss a file system snapshot. The missing pieces are at most one of each segment.

That argument covers only uncommitted uploads, so it does not show that no fix is possible. After a commit, which is the usual case, the shards
do tell the two apart. Using that needs a sequence number in each receipt and a row for each node in each shard, or a scan of every shard after
each crash. Neither was built.

**Failed attempt.** A prototype obtained, saved and reported a counter between each batch of puts and its receipts. The copy of the test below was
then refused. But each upload cost two heartbeats and a manifest write at every holder, and needed each holder to reach a coordinator. Three
alternating runs uploaded 400 objects of 5 kB to 44 nodes, on a machine with a load average of up to 400. Without it they reached 10, 94 and
112 uploads a second. With it, one did not end in 100 s, one reached 19, and one failed with status 503. It was discarded.

**Tests.** `TestStopMakesRecentCopyOutdated`, `TestNodeConfirmsNoPieceBeforeItsStoreIsAccepted`, and
`TestRecentCopyIsRefusedAfterUnreportedStop`, which is expected to fail.

**Cost.** A stop takes two heartbeats and a manifest write, or 2 s without a coordinator. A restarted node takes no piece until it
reaches a coordinator.
