# The CPU cost of a metadata operation

**Decision.** A gateway sends its metadata calls over one stream per coordinator, in batches. A busy coordinator collects the
requests of all groups for 2 ms, and a shard's followers apply their entries every 20 ms. Commands consult the filters of the
lowest level. The process requests huge pages itself, and forces no garbage collection. New clusters have 128 shards.
The target of 250 µs an operation is **not** reached. [Sizing](../docs/sizing.md) has the figures on separate machines.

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
all shards at once, which a gateway sends as a few batches. Its cost at 128 shards was not measured. Local clusters keep 16.

## Not built

- **A confirmation round of its own for all groups' reads.** With collected requests, Raft's heartbeats of all groups already
  share one message per peer. Raft's state machine is 5 to 7% of the profile, which bounds the further gain.
- **One lookup for an object with one segment.** It would save about a twentieth, but scans need the records by segment ID,
  so it means a second copy of each record or a new format.
- **Orders for only some holders.** The transfer scheduler chooses among all holders, range by range. Gateways cannot derive
  orders, because a node's key also signs receipts.
- **Cheaper node connections.** Heartbeats of 20,000 nodes are most of the 1.2 cores that a cluster with 16 shards used without
  traffic, and each connection still has three goroutines. This needs a second protocol with its own limits on input, or a process
  of its own. It is the next step.

## Wrong guesses

- I expected the stream alone to save a fifth. It saved nothing measurable until its messages were collected: the cost is in
  system calls and wake-ups, not in headers.
