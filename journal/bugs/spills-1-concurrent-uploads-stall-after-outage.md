# spills-1: concurrent uploads stalled for over 60 s after a short outage

A model that tested the product found it in the fix of [budgets-1](budgets-1-outage-spills-whole-upload.md). A gateway with 1 GiB and an
uplink of 100 Mbit/s received three PutObject calls of 330 MiB. After a pause of two coordinators for 9 s, 8 of 9 uploads timed out.

**Cause.** Each upload could spill four complete segments, although the account holds one in memory. After the outage, every body
waited behind all of them in the account's queue for memory.

**Insufficient attempt.** With only the gate below, the uploads succeeded, but bodies stalled for up to 48 s, against 29 s without a pause.
A body waited for two passes through the queue: that of its spilled segment and that of its next one.

**Fix.** A segment that waits for an unavailable shard, or is spilled for the rate limit, closes its upload's `stagingGate` until it
continues in memory. Meanwhile the body starts no segment, and returns memory that it is granted. Afterwards up to half of the next
segment goes to a temporary file, so that the sender makes progress between the two passes.

**Test.** `TestConcurrentUploadsSpillOneSegmentEachWhileTheirShardRefusesThem`, `TestBodyIsReadBetweenASuspensionAndItsNextWaitForMemory`.
On separate processes, in one run each, three uploads succeeded with a longest stall of 29 s and 195 MiB of temporary files, and four
uploads of 250 MiB with 37 s and 260 MiB.

**Open.** Those 29 to 37 s are no bound. With a pause of two coordinators for 11 to 12 s, 3 of 18 uploads of 190 to 200 MiB still timed
out after 60 s without a response, against 6 of 6 before this fix and 1 of 6 with 7556186. Such uploads also time out without a pause
([staging-1](staging-1-slow-senders-time-out-after-last-byte.md)).

**Cost.** An upload no longer fills free memory during an outage. Throughput on [emulated links](../../docs/performance.md#transfers-on-emulated-links)
differs by less than the runs do. These are three alternating runs of 10 s on an idle machine, and they include all other fixes:

| Upload | 7556186 | With the fix |
|---|---|---|
| 1 GiB, one stream, median in s | 4.28, 2.48, 2.65 | 2.48, 2.59, 2.68 |
| 16 parallel 32 MiB objects, MB/s | 596, 713, 712 | 595, 704, 707 |
