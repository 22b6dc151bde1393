# known-42: a copy that lacks the last pieces is accepted as current

The journal recorded it from reading the code, and a model reproduced it in a test. A copy of a running node was accepted after
the original had stored another piece and stopped. Any outdated copy also confirmed puts until its first heartbeat was refused,
and the original lacked those pieces.

**Cause.** The counter advanced at most once per `node.offline_timeout`, and puts did not depend on its check.

**Fix.** A node that has stored pieces obtains, saves and reports a counter when it stops. A put waits up to 2 s for the first
accepted heartbeat of the process, and is otherwise refused as unavailable. Reads do not wait. A copy whose logs are older than
its manifest is refused by the [inventory](node-1-incomplete-copy-runs.md).

**Second fix.** After a crash, a stop without a reachable coordinator, or a stop within one timeout of an address change, a copy that lacks only the
pieces since the last reported counter is still accepted. It equals a node that crashed at the time of the copy, which must start. Its missing
pieces stayed healthy until an audit or a read reached each, which takes 80 days on average at 360,000 pieces.

So after every start, and once per scrub pass, a node sends a Bloom filter of its pieces in each shard. The checker's next scan returns the listed
pieces that the filter lacks. The node looks each up again and reports it as damaged, within the usual allowance, so a cheater gains nothing and a
wrong answer has no effect. The comparison has no replicated state and starts no scan. It waits while audits are paused, as after a restore.

On separate processes, a copy that lacked 4 of 104 pieces had them marked lost 4 minutes after its start, without a failed audit, and the other 34
nodes kept theirs. Without the fix they were still healthy at the end of the run, after 5.5 minutes.

**Limits.** One comparison overlooks 1 missing piece in 10,000, more if the node has over 13,000 pieces in a shard, and those whose upload
commits later. The next one has another seed. A program of a299222 has no counter and stays accepted, because an upgrade must be reversible.

**Failed attempt.** A prototype obtained, saved and reported a counter between each batch of puts and its receipts. The recent copy was
then refused. But each upload cost two heartbeats and a manifest write at every holder, and needed each holder to reach a coordinator. Three
alternating runs uploaded 400 objects of 5 kB to 44 nodes, on a machine with a load average of up to 400. Without it they reached 10, 94 and
112 uploads a second. With it, one did not end in 100 s, one reached 19, and one failed with status 503. It was discarded.

**Tests.** `TestStopMakesRecentCopyOutdated`, `TestNodeConfirmsNoPieceBeforeItsStoreIsAccepted`,
`TestRecentCopyReportsItsMissingPieceAfterUnreportedStop` and `TestAcceptedCopyOfNodeHasItsMissingPiecesMarkedLostWithoutPenalty`.

**Cost.** A stop takes two heartbeats and a manifest write, or 2 s without a coordinator. A restarted node takes no piece until it
reaches a coordinator. By calculation, a comparison sends 2.4 bytes a piece about three times, and a shard holds at most 64 filters of 32 KiB. If
20,000 nodes start together, their comparisons therefore take about a day,
or two with the [queue](inventory-1-comparisons-starve-and-reports-include-intact-pieces.md). That was not measured.
