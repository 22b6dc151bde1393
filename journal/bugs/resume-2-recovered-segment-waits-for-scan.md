# resume-2: a segment that a checkpoint had made recoverable waited for the next scan

**Found by** a model that tested [the checkpoints](K6-restart-discards-rebuilt-pieces.md). A segment rose from 27 to 35, and stayed urgent beside an idle worker. A large shard is scanned once an hour.

**Cause.** A commit returned a segment to the queue only if its lease held it. An unrecoverable segment is in no lease. The tests missed it, because their shards are scanned every second.

**Fix.** A final commit that adds a piece queues an absent or deferred segment that still needs work, whatever its lease.

**Test.** `TestSegmentThatGainsAPieceOutsideItsLeaseWaitsAgain` covers the queue. Only the scenario on separate processes covers the commit's call of it.
