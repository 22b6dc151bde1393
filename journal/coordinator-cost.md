# The CPU cost of a metadata operation

**Decision.** A gateway sends its metadata calls over one stream per coordinator, in batches. A busy coordinator collects the
requests of all groups for 2 ms, and confirms their reads with one query per peer. One goroutine applies the entries of several
shards, on followers every 20 ms. Orders come from a dense table of prepared keys. Nodes send heartbeats over TLS without HTTP/2.
The process requests huge pages itself, and forces no garbage collection. New clusters have 128 shards.
A busy leader confirms a read with the nearest quorum only.
A change of slots takes one quorum round, and level 0 is compacted after four flushes.
The target of 5 cores at 24,000 operations a second is **not** reached: they take [11.5](#the-difference-from-ad2f78fe). [Sizing](../docs/sizing.md) has the
figures on separate machines.

## Problem

At a299222, 24,000 operations a second took 17.9 cores of three coordinators, or 745 µs each. Three 8-core coordinators
refused 27% of the peak when one died, and a kill at 10 million segments stalled writes for 2.3 s.

## Profile and floor

This profile is of a299222 with 1 million segments on a loaded machine, where an operation took 550 µs. A loaded machine
flatters the figure, since threads that never sleep need no wake-up. At 1,200 operations a second, one took 2,300 µs.

| Part | Share |
|---|---|
| Point reads of requests | 14% |
| Point reads of commands, mostly for keys that do not exist, on three replicas | 8% |
| The rest of apply | 9% |
| gRPC's reader and writer, for requests, Raft and heartbeats | 17% |
| gRPC's other work per call, and protobuf | 9% |
| MACs of orders and receipts | 5% |
| Authorization; Raft's state machine; scheduling | 3% each |
| Allocation, across all of these | 12% |

The floor is calculated, not measured, from the timings with huge pages in [coordinator-scale.md](coordinator-scale.md).
A download needs two block reads of 28 µs and 12 µs for 80 MACs. An upload needs 24 µs of MACs, and on each of three replicas 12 µs
to admit the segment and about 15 µs to insert its rows. With a quarter uploads that is about 80 µs, before any system call,
TLS record, compaction or heartbeat.

## What each change gained

`nimbara-lab coordinator --segments 3000000 --uploads 6000 --downloads 18000 --shards 16 --skip-faults`, on 32 cores. The steps
are cumulative, one run each, without huge pages. The host took less time from this machine with each run, which favors the
later rows. The first two runs were overloaded, so their cores did less work.

| Step | Cores | p99 | Failed operations | Wait for the host's CPUs |
|---|---|---|---|---|
| One wake-up per peer and update, no forced collections | 12.8 | 18 s | 303,344 | 765 s |
| Requests collected for 2 ms | 12.4 | 12 s | 134,207 | 530 s |
| Followers apply every 20 ms | 14.4 | 542 ms | 0 | 300 s |
| One stream per gateway | 14.3 | 138 ms | 0 | 249 s |
| Calls and replies collected for 1 ms | 13.4 | 47 ms | 0 | 185 s |
| Filters of the lowest level | 13.1 | 70 ms | 0 | 187 s |
| The last row with a block cache of 2 GiB instead of 256 MiB | 12.1 | 25 ms | 0 | 130 s |
| The row before that with `GOMAXPROCS=8` | 12.2 | 34 ms | 0 | 134 s |

In the profiles, the filters cut the point reads of commands by a third, and collecting replies cut gRPC's writer by 28%.
A queue is paced only above two items per interval, so a single client waits for nothing. The benchmark has four gateways.
Many quiet gateways would not fill batches, and would gain only from the coordinator's own 2 ms.

The cache became 512 MiB, which by calculation holds the filters of 90 million segments. A cache of 2 GiB holds this benchmark's
whole store, so its gain would not carry over to the real size.

## Result

The same load for 20 s, with each commit's defaults, in three alternating runs. e6a8115 also has huge pages, eight times the shards
and three times the audits. Its third run waited 292 s for the host's CPUs, and the others 3 to 19 s.

| Figure | a299222 | e6a8115 | Target |
|---|---|---|---|
| Cores | 18.7, 17.7, 17.8 | 13.8, 12.8, 12.5 | 6 |
| p99, ms | 684, 53, 29 | 16, 14, 670 | 10 |
| Peak memory, GB | 3.9, 3.8, 3.8 | 5.4, 5.9, 5.6 | |
| Thousand rows scanned per CPU-second | 1,038, 965, 1,063 | 142, 174, 232 | |

So an operation takes 534 µs, of which 77 are the cost without traffic. A profile with 128 shards, before huge pages, has 29% in
the request handlers, 18% in apply, 9% in compactions, 9% in the scheduler, 11% in gRPC's reader and writer, and 6% in Raft.

Scans became much slower. They use iterators again and count failure domains, and in a shard of only 23,000 rows most rows
enter the audit samples of their holders. With 90 million segments they reach 420,000 to 530,000 rows per CPU-second.

## The stall after a kill

Followers start an election when their leader's port refuses a connection. Linux closes the sockets of a killed process only after
it has freed its memory. A bare process with 5 GiB took 0.66 and 0.71 s for that with small pages, and 0.04 s twice with huge
ones. That fits the earlier figures: kills stalled 0.1 to 0.3 s on machines with huge pages, and 2.3 s on one without.
With the changes above, but without huge pages, the stall at 10 million segments was 1.36 s (one run).

| Way to get huge pages | Outcome |
|---|---|
| Tell the operator to set `transparent_hugepage` to `always` | The manual did, but a default must be right without it. |
| Advise the heap's mappings from `/proc/self/maps`, periodically | Not run. New heap is touched before the advice arrives, so it would keep small pages. |
| **Allocate, advise and free the future heap at the start** | 98% of the anonymous memory was in huge pages. |

**A mistake.** The first version allocated with `make`. The runtime clears all of an allocation that begins in used memory, so about
one start in seven wrote 8 GiB and took 10 s. I saw the large resident size in one run and took it for normal heap growth.
A model's review found the cause from slow cluster starts. The allocation is now not cleared, and a test checks that.

## Other stalls

The completion of the largest object read 81,920 records inside one log entry, for 0.25 s. The proposer now checks a large object
on a linearizable view, and the entry accepts that check for 2 s of shard time. Node facts lag reality by the offline timeout
anyway. The remaining stall was not timed. [accounting.md](accounting.md) has the ledger's interval.

## The default number of shards

At ten times the target size, 128 shards have 7 million segments each. With 16, one scan of a shard would take over a minute.
On one machine, one run each, without huge pages:

| Shards | Cores at 24,000 a second | Cores without traffic | Peak memory |
|---|---|---|---|
| 16 | 13.4 | 1.5 | 4.8 GB |
| 128 | 14.3 | 2.0 | 6.1 GB |

The extra cost is in apply, whose batches are smaller, and in compactions. The repair queues now share one bound. A listing asks
all shards at once, which a gateway sends as a few batches. [Its cost](#listings) is below. Local clusters keep 16.

## Second round

The first round's profile hid two costs. Code that runs once per wake-up runs on cold caches: decoding and checking a command took
17 µs. And a cache miss in these virtual machines is slow enough that signing 80 orders took 37 µs in a coordinator.

### What each change gained

"Shared" figures are cores in the profiles of three coordinators at 3,000 + 9,000 operations a second, on 12 cores of a machine at a
load average of 55 to 100, one run each. Parts that no change touched varied by up to a quarter between such runs.
"Dedicated" figures are from the full benchmark on 32 otherwise idle cores, but before and after are not from the same machine.

| Change | Part | Before | After | Method |
|---|---|---|---|---|
| One goroutine applies several shards | Apply | 1.00 | 0.86 | Shared |
| One query per peer confirms all reads | µs a read | 116, 91, 110 | 83, 84, 66 | `BenchmarkThreeReplicas` with 128 shards and 64 clients, alternating |
| No separate message for a shard's commit | µs a write | 319, 410, 407 | 359, 341, 307 | The same. The ranges overlap |
| A filter spares new mutations the lookup of their result | Point reads of commands, over those of requests | 0.48 | 0.37 | Shared, together with the next row |
| A memtable of 128 MiB instead of 64 | Compactions | 0.48, 0.52, 0.13, 0.46 | 0.07, 0.08 | Shared. This overstates the gain, since a short run now ends before the compaction. By calculation it is half |
| Dense table of keys with precomputed HMAC states | Orders and receipts, over point reads of requests | 0.59 | 0.57 | Shared, with AVX-512, and overloaded afterwards: no gain established |
| The same | Handlers without point reads, placement and authorization | 1.65 to 1.86 | 1.00 to 1.10 | Dedicated |
| Heartbeats without HTTP/2 | Cores without traffic | 1.69 to 1.89 | 1.24 to 1.42 | Dedicated, with other changes in between |
| Secrets derived per request instead of cached | Authorization | 0.17 to 0.23 | 0.17 to 0.19 | Dedicated. It removes 300,000 heap objects |

The memtable filled shortly before each of the host's own flushes, so each interval made two tables, and two tables start a compaction.

Node connections were about 1.5 of the 4 million heap objects that each collection marked. On the dedicated machines, the collector fell
from 0.19 to 0.23 cores to 0.12 to 0.16. Nodes of a299222 still use gRPC, and a new node uses it with an old coordinator.

### What remains

The benchmark ran for 45 s, so that it includes more compactions, in three alternating runs on 32 cores without AVX-512.
No request failed. 69b446c also has cheaper scans and one node table for all shards.

| Figure | cab667a | 69b446c | Target |
|---|---|---|---|
| Cores | 13.5, 12.9, 12.8 | 9.9, 10.2, 10.3 | 6 |
| p99, ms | 23, 379, 18 | 11.5, 28, 11.4 | 10 |
| p99 of the worst 5 s, ms | 83, 828, 52 | 13, 236, 16 | |
| Cores without traffic | 2.1, 2.0, 2.0 | 1.4, 1.4, 1.4 | |
| Peak memory, GB | 5.8, 6.2, 6.0 | 5.3, 5.4, 5.3 | |
| Wait for the host's CPUs, s | 61, 362, 35 | 29, 179, 8 | |

In the two quieter runs, downloads had a p99 of 9 ms and uploads of 15 ms. An upload makes two calls, so by calculation it waits up to 6 ms
in five batch intervals, besides the sync of the log.

For 20 s, the benchmark at d31ea9a took 9.73 and 9.58 cores, with a p99 of 11.1 and 10.2 ms. The profiler was running. This is the second run:

| Part | Cores |
|---|---|
| Sending and receiving batches of calls and of Raft messages | 1.63 |
| The Go scheduler | 1.01 |
| Point reads of requests, 28 µs each | 1.00 |
| Apply without its reads: decoding 0.24, admission 0.23, insertion 0.27 | 0.99 |
| Placement, authorization and the rest of the handlers | 0.70 |
| Orders and receipts | 0.65 |
| Protobuf, contexts and interceptors of each call | 0.60 |
| Writing and syncing the log | 0.47 |
| Raft | 0.46 |
| Scans and audits | 0.41 |
| Point reads of commands | 0.38 |
| Heartbeats, 95 µs each | 0.34 |
| The collector, compactions and the rest | 0.35 |
| Process time that the profile does not sample | 0.59 |

Pebble's reads and insertions, the log, Raft and the system calls on sockets add up to about 3.3 cores, or 140 µs an operation, before
compactions. That is the floor with these libraries on these machines, so 6 cores are not ruled out. But messages and wake-ups alone take
3.1 cores with the log, and the only lever found for them is a longer batch interval, which costs latency:

| Variant of a88dfb0, one run each | Cores | Messages, log and scheduler | p50, ms | p99, ms | Wait for the host's CPUs |
|---|---|---|---|---|---|
| Unchanged | 11.9 | 3.6 | 4.9 | 17 | 30 s |
| Profile-guided optimization | 12.4 | 3.6 | 5.2 | 23 | 131 s |
| `GOMAXPROCS=8` | 11.9 | 3.5 | 4.6 | 14 | 44 s |
| `GOMAXPROCS=5` | 10.4 | 2.8 | 4.6 | 17 | 3 s |
| Calls and replies collected for 2 ms | 9.8 | 2.8 | 6.0 | 16 | 3 s |
| The same, and requests for 4 ms | 10.3 | 2.5 | 7.9 | 18 | 9 s |

The host explains more of the differences than the variants do. I kept the intervals, because a saturated coordinator forms larger
batches by itself: longer intervals would add latency but no capacity.

### Listings

`--listings 100` adds listings of buckets with 50 objects. Each took 6.6 ms in the handlers, which is 52 µs a shard, at a p50 of 6.9 ms and
a p99 of 14 ms. So a small listing is quick, but costs as much as about 17 other operations. **It was not made cheaper.** Each shard makes one seek
for the objects and one read for the bucket's seal. Keeping seals in memory would save under half. Only a record of the shards that a
bucket occupies would remove the seeks, and every first write to a shard would then have to update it beforehand.

The fan-out also broke accounts with a low rate limit. On a local cluster with 128 shards and `--rate 20`, every listing failed, and
`rm -r` deleted none of 200 objects, because its first calls used up the limit of its commits. A listing now counts as at most one second
of the limit, and the client repeats the refused calls of a bulk deletion or of a listing's later rounds. The deletion took 4 s.

## Third round

The plan was to halve the cost by executing a batch as one unit and by issuing tickets in advance. The result is 5% less. Each row is three alternating
runs of `nimbara-lab coordinator --segments 3000000 --uploads 6000 --downloads 18000 --skip-faults --duration 15s` on 32 otherwise idle AMD EPYC cores.
No request failed. The first run of each baseline was the slowest, and only figures within a row are comparable.

| Change | Cores before | Cores after | p99 before; after, ms | Kept |
|---|---|---|---|---|
| The six changes below (6b21b707 to f2bad6de) | 13.2, 12.0, 12.2 | 11.6, 11.0, 12.1 | 36, 12, 13; 16, 11, 13 | Yes |
| A gateway's calls run back to back as coroutines (78097af5) | 13.0, 11.6, 11.6 | 11.4, 12.0, 11.3 | 14, 12, 12; 13, 12, 12 | No |
| `GOMAXPROCS` follows the use of cores (75f303b6) | 12.2, 11.8, 11.8 | 11.0, 10.8, 10.7 | 12, 12, 12; **29, 28, 27** | No |

The listing index and the health table were added in the same release, and each costs something in every apply. The baseline of the first row has both.

**The wrong guess.** In a local profile, the first point read of a download cost three times as much as the second, so I blamed cold caches: each call woke
its own goroutine twice, on any thread. The coroutines removed those wake-ups, with a handover to further threads for a call that blocked, and gained 2%, which is noise.
Fewer processors shorten every chain of goroutines, gRPC's too, and gained 9%. So waking threads is about a tenth of the cost, not half. A saturated
coordinator has no idle processors, so neither change would have added capacity.

These figures are from profiles at a quarter of the load on 4 shared cores, one run each, where unchanged parts varied by a quarter.

| Change | What it removes | Share before |
|---|---|---|
| A filter of the buckets that have a configuration | One of a commit's two point reads, on every replica | 2.4% of the traffic |
| The feature version is checked on a command's encoding | Reflection over each command, on the proposer and every replica | About 2% |
| Pooled HMAC states for secrets and tickets | Three key preparations for each upload call, and two for a download | About 1.5% |
| A busy leader asks the nearest quorum first | Half of the messages of a read round: 4 of 8 with 5 replicas | Counted in the simulation |
| One iterator for the point reads of a transaction | 127 of 128 iterators of a repair entry | Its reads fell from 6.4 to 5.1 µs for each repair and replica |
| A repair's receipts are verified together | Key lookups and single MACs on the leader | It fell from 43 to 23 µs for each repair |

**The nearest quorum** matters where nothing is batched. On separate machines, 5 coordinators with 1,800 requests a second were 63% busy, since that network costs
per packet. A round asks the other voters after twice its expected time plus 2 ms. The first version did this at every rate, but the fastest of four replies is
earlier than a chosen two, and an idle leader notices an overdue round only at its next tick. So it applies from 100 rounds a second.

**Repair commits** now take about 27 µs on each replica, of which 15 are the placement rules, and about 50 more on the leader, in the same local profile.

**The remaining limit** is a flat profile. Without the background, and with the batch intervals stretched so that batches have their size at full load:

| Part | Share |
|---|---|
| gRPC, TLS and system calls on sockets, with the encoding of batches | 20% |
| Apply on three replicas, half of it Pebble's reads and insertions | 17% |
| Raft and its log | 14% |
| Handlers, placement and authorization | 14% |
| The scheduler | 10% |
| Protobuf, contexts and interceptors of each call | 10% |
| Orders and receipts | 7% |
| Point reads of requests. With 2 million segments instead of 600,000 they cost over twice as much | 6% |

The background takes 1.6 cores, so 5 would leave 140 µs for an operation, a third of today's. No part is above a fifth, so that needs new versions of nearly all
of them: a transport without gRPC, generated codecs, a log and a store of our own. The floor of 0.8 cores counts only hashes and index lookups.

**Tickets in advance were not built.** A begin is a fifth of the calls, and its placement and 80 orders would only move, so by the table it saves about 4%.
A ticket is bound to an account, a key and a shard, so a gateway would keep a stock for each active account and shard. Its targets would be seconds old, and could not be
shared between concurrent uploads. What it would gain is one round trip of a PUT [between zones](zones.md#distance).

## Fourth round

This round first accounted for every core, and then removed what the account named. The result is 6% less. The benchmark is that of the third round.

| Three alternating runs | 6e94297b | c1aa1607 | Target |
|---|---|---|---|
| Cores | 12.4, 11.3, 11.6 | 11.6, 10.9, 10.8 | 5 |
| p99, ms | 15.9, 13.6, 12.2 | 13.4, 11.8, 11.2 | 10 |

### What the cores depend on

This is one `perf` profile of 6e94297b, with the kernel. Three coordinators used 3.4 of 5 shared Intel cores for 8,000 operations a second, 10,000 nodes and a million segments.

| Grows with | Share | Parts |
|---|---|---|
| Operations, on the leader | 34% | Point reads 6.7, MACs 6.1, handlers 5.2, streams 5.6, interceptors 3.3, authorization 2.4, protobuf 2.3, placement 1.8 |
| Entries, on three replicas | 14% | Insertions 3.8, point reads 3.2, admission 2.4, and the rest of apply |
| Raft messages | 9% | The state machine 5.6, sending and receiving 3.7 |
| Wake-ups | 22% | gRPC's reader and writer 9.8, the scheduler 5.9, the log and its sync 5.8 |
| Segments | 12% | Scans |
| Nodes | 6% | Heartbeats |
| Groups and ticks | 0.3% | |
| Compactions | 0.5% | 8 to 14% during a mass repair. A short run flatters this |

Only the wake-ups fall with batching. They took 0.80 cores at 4,000 operations a second, 0.72 at 8,000, and 0.23 at saturation, where an operation took 250 µs.
So even a saturated coordinator needs 6 cores for 24,000. A repair takes about as much as an operation, over all replicas.

### What remains at the real size

This is one `perf` profile of a saturated coordinator: one of twelve with 90 million segments and 50,000 nodes, at 110,000 operations a second. It used 5.0 cores, or about 550 µs for each of its operations.
Each sample counts once.

| Part | Share | What would remove it |
|---|---|---|
| gRPC, TLS and sockets | 14% | A transport of our own |
| Point reads of requests, most of which miss the block cache | 13% | One row for a small object instead of two: half |
| Apply on three replicas | 11% | |
| Flushes and compactions | 8% | |
| Protobuf, contexts and interceptors of each call | 8% | Generated codecs |
| The admission gate, with thousands of waiting accounts | 7% | It costs that only while requests wait |
| Handlers and authorization; orders and receipts; placement | 7%; 3%; 1.5% | |
| Raft and its log | 6% | |
| The collector; the scheduler | 5%; 4% | |
| Listings; scans | 3% each | |
| Rebuilding selectors after five changes of nodes a second; heartbeats; other | 3%; 2%; 2% | |

Five cores at 24,000 a second need 55% less. Removing the four largest parts entirely would give 46%. The one cheap item that we found was the [topology polls of an overload](listing-index.md#goodput-with-and-without-follower-reads),
which do not occur at 24,000 a second.

**Repair commits on the full fleet** are as flat. In the twelve coordinators' profiles of a storm, the leaders' verification was 2% and apply 23%: Pebble's read of the record 10, the placement rules 7, the health table 2.5.
Followers could skip the read only if each entry carried the record and a proof that it is current, which is a new format.

### Changes

| Change | What it gained by itself |
|---|---|
| The admission gate keeps its waiting accounts in a heap | A release among 10,000 of them takes 1.1 µs instead of 1.5 ms. The loop took up to 30% of an overloaded coordinator, which then completed as little as a quarter of its capacity |
| Huge pages for the program's text | 4%: 1.41 to 1.36 and 1.41 to 1.34 cores, in two pairs of runs |
| Periodic scans use a fifth of their budget, up to a period of a minute | Four fifths of the periodic scans of a small cluster. Nothing in a large one |
| Call streams keep more workers, reuse the last one first, and grow its stack once | Stack growth was 6% at saturation |
| Shards share the node table of one transition by its digest | It was 3.9% during a storm on a large fleet, under a mutex |
| The log syncs without a new goroutine | Not measured alone |

### Repair commits

With one core for each coordinator, 12,000 repairs and 1,000 operations were offered a second. Customers' requests waited behind runnable repair goroutines.
The rows are cumulative, except for the second.

| Variant | Customers' p50, ms |
|---|---|
| Unchanged, at 9,000 to 10,500 repairs a second | 51 to 83 |
| A yield after each verification, which was dropped | 60 |
| At most 64 segments for each processor between verification and apply | 49 to 69 |
| Followers apply on at most half of the processors | 42 to 49, which is within the noise |
| **A commit waits for an idle processor**, above 1,000 segments a second for each | **5.3**, at 5,400 repairs a second |

A bound on concurrency gains nothing, because one runnable goroutine is enough to delay the poll of the network. The cost is that a saturated coordinator repairs more slowly.
The p99 stayed at 0.8 to 1 s, during Pebble's flush on the only processor.

### Rejected

Profile-guided optimization adds 270 CPU-seconds to a cold build, and was not evaluated again. Tickets in advance, a transport without gRPC, a lazily updated third replica and a filter of object keys
were not built: by the table, each saves 3 to 9%, and all together would not reach the target.

## The difference from ad2f78fe

With `--duration 20s`, the benchmark took 9.7 cores at ad2f78fe and 11.9 two releases later. Four smaller runs on shared cores had not reproduced that: they had fewer
segments or fewer nodes, and ended before a compaction. These profiles are of the full benchmark on 32 idle AMD EPYC cores, each commit with its own lab, with the profiler running.

| Cores | ad2f78fe | 8ce72b3c |
|---|---|---|
| All, in alternating runs. The first of ad2f78fe exceeded its limit of 200 s | 10.6, 9.7 | 11.6, 12.4, 12.2 |
| Compactions and the writing of tables, in the third run | 0.3 | 1.3 |
| The quietest 3 s of each run | 9.7, 8.8 | 10.2, 10.5, 10.4 |

**Half of the difference is compaction, and mostly shows that ad2f78fe was measured too favorably.** The benchmark ingests its rows into the lowest level, so that commit started with an empty base level.
A later one builds the listing index at its start, which leaves 3 million entries and 264 MB there. Its nodes also join in 12 s instead of 130, so the 2.6 million rows of the shards' node tables are probably what it compacts in the first 6 s of the traffic.
Each compaction of level 0 rewrites the base level. In a cluster that has run for a while, that level is full in either version.

So we did **not** move the built index to the lowest level. That would probably lower this figure by most of a core, and change nothing once a cluster has written 512 MB.

The other half is flat. The largest parts that a profile separates are the index's insertions, the third level that a point read now visits, the gate with its second check of the secret, and the sizing of
responses for their memory bound. None exceeds 0.2 cores. The checks that the bug fixes added after c86c4c17 are not visible: that commit took 11.7 to 12.4 cores.

**Fewer compactions** do help a steady state. A test of the store alone wrote 1.5 million uploads into 128 shards, and then measured 2 million more, each with the two reads of a download. One run each, side by side:

| Flushes for each compaction of level 0 | Compacted, GB | CPU time without the reads, µs an upload | The two reads, µs |
|---|---|---|---|
| 2, Pebble's default | 11.0 | 74 | 47 |
| **4** | 7.6 | 68 | 49 |
| 8 | 5.5 | 66 | 57 |

An upload is written on three replicas and comes with three downloads, so 4 gains and 8 does not.

| Three alternating runs | 8ce72b3c | cdd7041b | cdd7041b with profile-guided optimization |
|---|---|---|---|
| Cores | 12.0, 11.8, 12.0 | 12.2, 11.2, 11.5 | 11.1, 11.3, 10.3 |
| The same without compactions and the writing of tables | 11.1, 10.7, 10.9 | 11.3, 10.6, 10.5 | 10.8, 10.3, 10.0 |
| p99, ms | 14.2, 12.7, 12.2 | 13.0, 11.7, 12.5 | 11.2, 11.2, 11.1 |

**The 9.7 cores were not recovered.** The gain is 4%, and the ranges overlap. Whether a compaction falls into the 20 s decides more than any change did. Profile-guided optimization gains about 4% more,
with a profile of this benchmark and of the full fleet. We left it out, because it compiles every dependency a second time for each build of the tests.

## Repair beside customers

In a run of the full fleet at 8ce72b3c, a coordinator's mean latency rose from 10 ms to between 25 and 40 at 50,000 commits a second, and repair yielded to that. Its process used 3.3 of 8 cores: 26% for apply,
13% for flushes and compactions, 7% for scans and 4% for selectors. Reads were as slow as writes, and on busy machines slower, although they touch no disk.

| Change | What it removes | Measured by itself |
|---|---|---|
| A repair that only adds pieces checks a set of subnets, in reused memory. Only a move builds a layout | The counts of regions and owners, a search of the slots for each piece, and two allocations of a record | Apply fell from 6.5 to 4.2 cores in the last pair below, uploads included |
| A commit reads its records without a quorum round, unless one is absent, and so does the update of the queue. Late receipts do the same | Two of a commit's three round trips, and one of two for late receipts | No |
| Read rounds overlap within one zone | A read waited for the round in progress, which adds half a round, and its query then left outside the host's batch | No |
| Level 0 is compacted after four flushes | A third of the compacted bytes | Above |
| [The control leader leads fewer shards](fitness-to-lead.md#the-control-leader) | Customers' requests on the busiest machine | No |

These ran together. The command is `GOMAXPROCS=8 nimbara-lab coordinator --coordinators 12 --replicas 5 --connections 40 --accounts 600 --segments 1600000 --min-health 40 --uploads 1000
--downloads 3000 --repairs 30000 --skip-faults --duration 12s`, on 32 cores. It ends before the control leader transfers shards, and its commits have 20 segments, half as many as the fleet's.

| Three alternating runs | 8ce72b3c | c9412e15 |
|---|---|---|
| Repairs a second | 20,200, 25,600, 29,600 | 30,100, 30,000, 29,800 |
| Coordinators' cores | 18.9, 20.8, 21.6 | 18.9, 18.4, 18.5 |
| Customers' p50, ms | 207, 60, 10.1 | 3.3, 7.4, 2.8 |
| Their p99, ms | 1,090, 613, 73 | 28, 59, 17 |
| Wait for the host's CPUs, s | 529, 70, 1 | 96, 121, 1 |

The last pair is the fair one. Its compactions fell from 2.7 to 0.6 cores, which so short a run overstates. Raft's messages and wake-ups rose from 6.0 to 7.5 cores, because a coordinator with spare time forms smaller batches.
They are now the largest part, followed by Pebble's point reads at about 10 µs on each replica.

Later changes were taken from these profiles, and not timed:

| Change | Share before |
|---|---|
| The node table has dense columns of facts and subnets | 4% of that benchmark were cache misses on its rows |
| A shard's report lists the exiting nodes from its scan | 0.4% in the fleet |
| Traffic reports find their nodes in that table | 0.8% |
| A service report finds its reporter once, and the circuit breaker keeps its results in an array | About 0.1 cores of the control leader |

**The next run of the fleet,** at 7667c9b6 on calmer hosts, had mean latencies of 5 ms before the loss and mostly 12 to 25 ms at 55,000 to 80,000 commits a second. After the kill, the new control leader
was saturated, and admitted only 73 commits a second, which then took 1.4 s each. Each [waited for a processor](#repair-commits) from its own turn on, so every late wake-up lowered the promised minimum rate. A timeout now counts from
the previous one, and the minimum is 1,250 segments a second for each processor, since they have become cheaper. That change has run in virtual time and in the tests only.

Overlapping rounds send more queries when rounds are slow, which could lower the capacity for listings. Three pairs of saturated runs on shared cores did not decide that: identical ones differed by a factor of five.
Nor did two pairs of `nimbara-lab listing` there, of which one run with these changes had a goodput of 1%, at a capacity that its five cores for gateways and clients probably could not exceed 2.5 times.

**Not built.** A longer batch interval for clusters with many peers would save about a quarter of Raft's packets at 5 ms, by calculation, but the fleet's coordinators had idle cores, so it would only add latency.
A read need not wait for the apply of committed repairs, but by calculation only 3% of the reads meet one.

**Wrong guesses.** We expected the counts of a layout to be slow for their hash collisions. A table of four times the size took 3.3 instead of 3.9 µs for 80 holders, and was dropped. We also expected one loop over a
segment's new holders to hide their cache misses. Each still took 65 ns, which led to the dense columns.

## Tried and reverted

**Skipping the memtables** (041f591). Their skip lists have no Bloom filter, and took 5 to 14% of the profiles. A table of the last flush
interval in which each key hash was written let most point reads use an iterator over the tables alone. Three alternating runs took 9.73,
9.58 and 9.98 cores without it, and 9.47, 9.86 and 10.94 with it; the third pair had listings. The search fell only from about 4.1 to 3.3%,
since insertions search too, and insertions became dearer.

## Not built

- **One lookup for an object with one segment.** It would save about a twentieth, but scans and repair need the records by segment ID,
  so it means a second copy of each record or a new format.
- **Reads without allocation.** Without cgo, Pebble allocates each block that it reads. The copies that we add are small beside that.
- **Orders for only some holders.** The transfer scheduler chooses among all holders, range by range. Gateways cannot derive
  orders, because a node's key also signs receipts. A second key per node would save at most 0.4 cores.
- **Splitting tables at each shard's segment records**, which are appended in order and need not be rewritten. Pebble splits flushes at the
  same keys, which would leave hundreds of small tables per flush.

## Wrong guesses

- I expected the stream alone to save a fifth. It saved nothing measurable until its messages were collected: the cost is in
  system calls and wake-ups, not in headers.
- I expected reads to cause most of Raft's work, since they are three quarters of the requests. Writes do: the shared query moved Raft from
  0.43 to 0.39 cores.
- The simulation's 60 default seeds still passed when a read accepted an older query's report, another term or a passive replica.
  `TestReadNeedsCurrentReportsFromAQuorumOfVoters` and `TestPassiveReplicaReportsNoTerm` fail for those.
- A node first closed its HTTP/2 connection by an idle timeout. With an older coordinator, every heartbeat then needed a handshake, and
  20,000 nodes overloaded the cluster. It now closes that connection only after a heartbeat has succeeded without it.
