# Metadata layout and idempotency

**Decision.** A hash of the bucket and the key selects the shard, so no write spans groups. A ticket's result is stored until its
deadline, which makes retries safe. [Abandoned writes](abandoned-writes.md) adds a shorter deadline. New clusters now have 128 shards.

## Problem

Three coordinators must serve 4,000 uploads and 12,000 downloads a second over 90 million segments, and
scan 2 million records per core-second. Clients retry across leader changes and are untrusted, so no retry or
replay may revive or delete anything. Objects range from 0 bytes to 5 TiB in 10,000 parts.

All figures below are single runs on a shared 32-core machine at a load average of 70 to 120, so they are
pessimistic and noisy. They use the in-memory store and exclude gRPC, Raft and Pebble. The throughput target
has not been measured at 90 million segments. Options without a figure were rejected by reasoning, not built.

| Benchmark | Time |
|---|---|
| Health of one record, in place with dense facts, 20,000 nodes (`BenchmarkCountSlots/dense`) | 0.27 µs |
| The same through a decoded record and the fleet table | 2.7 µs |
| Begin with 80 orders, 20,000 nodes (`BenchmarkHandlers`) | 114 µs |
| Begin, signing and verifying 80 receipts, and commit | 296 µs |
| Get with 80 orders | 47 µs |
| Encode and apply one overwrite (`BenchmarkApply`) | 37 µs |
| Commit 45 pieces, then replace 35 slots | 61 µs |
| Complete 10,000 parts with 80,000 segments | 506 ms |

At the target rates the handlers need about 4,000 x 296 µs + 12,000 x 47 µs = 1.7 cores across the cluster.

## Sharding

Hashing (bucket ID, key) spreads sequential keys and hot buckets without splits, and keeps an object with its
segments, so no write spans groups. The cost is that a listing queries every shard. Range sharding would list
from one shard, but needs splits and merges, and sends time-ordered keys to one leader.

## Segment record

A slot has 5 bytes. Four bytes would leave about 8 bits for the generation, and an audit debt can hold a
generation for 30 days. With 15 bits the counter can saturate instead of wrapping: the worst case is one slot
of 80 that cannot be refilled after 32,767 replacements.

The scan adds one 32-bit weight per slot, with a byte for each of four counts. The lost bit sits directly above
the alias, so the array's range check also skips lost slots. That is 10 times faster than decoding (table above).

## Idempotency

| Option | Result |
|---|---|
| Treat an existing segment row as "already committed" | Wrong: a replay after a delete revives the object. |
| Client-chosen request IDs | No bound on how long they must be kept, unless a client's clock is trusted. |
| Results in memory | 1.2 million entries at 4,000 writes a second for 5 minutes, and snapshots need them too. |
| Results in the store, keyed by (deadline, ID) | Chosen. |

The deadline prefix makes inserts nearly sequential and expiry a range scan. An expired ticket is rejected
before any read, and the result row makes a look-up of the segment ID unnecessary. A commit therefore costs two
point reads: the result and the object. Sealed buckets and node facts are cached in memory.

Rejections are stored too. Otherwise a conditional put could be reported as failed, and a delayed duplicate
could apply once the condition holds. The cost is that a client must begin again after a rejected commit.

A delete needs an extra round trip for its ticket. It writes nothing, and one ticket covers 1,000 keys.

Results, expiries and unfinished deletions share one timer table with one cursor. The cursor keeps a sweep from
iterating over the deletion markers of earlier sweeps.

## Large objects

A segment list inside the object row would be about 2 MB at 5 TiB, read on every range request. Instead each
segment has an extent row keyed by its end offset, which one forward seek finds. A stream's row keeps the byte
count and the end offset, so the check for gaps takes constant time. Parts are found by binary search over
their rows (at most 14 reads), which avoids a second index.

The health check at completion is the one step that grows with the object: it stalls that shard for 0.5 s at
5 TiB, and for longer if the records are not cached. If that matters, check in several entries and require an
unchanged fleet epoch.

## Fleet changes

A delta carries the derived region cap and subnet rule rather than the settings, so replicas with different
defaults cannot diverge. A commit whose receipts name a node that changed after the shard's known epoch first
proposes the delta itself. Without that, a node that had just joined would be dropped as unknown.

## Delayed clears

Marking a slot lost and clearing the flag leave the generation unchanged, because an owed challenge must still
match the slot. A delayed clear could therefore undo a later mark; input-limits.md has the fix.

## Do the tests detect faults?

Each change was made alone. All seven were detected.

| Change | Failing tests |
|---|---|
| Results are not stored | write model, replay at the deadline |
| No deadline check at apply | write model, replay at the deadline |
| Results are swept 1 ns early | replay at the deadline only; the random model misses it |
| No holder and generation check | slot model |
| No eligibility check on replacement | slot model, paused repair |
| No receipt deadline | paused repair only |
| Deleting an extent keeps its segment | write model, large object |

## Verification from pieces

`BenchmarkVerify100000Segments` read 100,000 segments of 29 KiB from 80 in-memory nodes over loopback TLS in 5.8 s,
with one node frozen. On a cluster of 98 node processes with 556 segments it took 0.5 s. With one region frozen and
one killed it took 10.9 s before they were marked offline, which is one handshake timeout and one retry, and 2.3 s after.
