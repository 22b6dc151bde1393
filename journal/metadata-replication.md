# Metadata replication

**Decision.** The protocol core does no I/O. All groups share one Pebble database for their logs, and one for their state.
[The coordinator's cost](coordinator-cost.md) supersedes the cache size below, and [fitness to lead](fitness-to-lead.md) the balancing
by count.

Every figure here was taken on a shared 32-core machine whose load average was between 50 and 300. Compare CPU figures
within one table; the rates and latencies are lower bounds on the code, not capacities. Recovery after a restart is in
[replica-recovery.md](replica-recovery.md).

## Problem

Replicate 17 groups per process at 4,000 writes and 12,000 reads a second, scan 2 million rows per core-second, fail over
within 2 s, and keep the protocol testable without real time or disks.

## Structure

`consensus.Node` holds the protocol and does no I/O. The host puts it behind one mutex, with one goroutine that syncs the
log of all groups and one per group that applies entries. The simulation drives the same type.

| Decision | Alternative | Reason (by analysis, unless a figure follows) |
|---|---|---|
| The log is a second Pebble database | A custom segmented log | Pebble already has group commit, checksums and file recycling. Its sync loop was 4% of the benchmark's CPU; sockets and scheduling were over 30%. |
| Retained entries stay in memory | Read them from disk on demand | Raft reads its log under the node's mutex, so a slow disk would stop heartbeats. |
| A snapshot goes into a new key prefix, and one record switches to it | `IngestAndExcise` | Excising removes rows from open Pebble snapshots. A garbage collection scan would silently miss live pieces. |
| Own election timer | Raft's | Raft's draws from `crypto/rand`, so a seed could not replay it, and it spans a factor of two. |
| Leaders balance by gossiped counts | A preferred leader per group | Members with different views of liveness would hand a group back and forth. |
| Placement is stored in the control group | Rendezvous hashing | Hashing spreads 17 groups unevenly. |

## Block size and cache

`BenchmarkState`: 4 million rows of 500 bytes in the page cache, no cgo, one run each, per CPU-second of the process.

| Block | Cache | Scanned rows | Random gets | Peak RSS |
|---|---|---|---|---|
| 4 KiB | 256 MiB | 0.97 million | 56,500 | 1.0 GiB |
| 16 KiB | 256 MiB | 1.84 million | 47,500 | 0.7 GiB |
| 32 KiB | 256 MiB | 2.40 million | 36,700 | 0.85 GiB |
| 64 KiB | 256 MiB | 2.81 million | 30,000 | 0.8 GiB |
| 32 KiB | 64 MiB | 2.36 million | 28,100 | 1.1 GiB |
| 16 KiB | 1 GiB | 0.54 million | 56,300 | 2.6 GiB |
| 32 KiB | 1 GiB | 0.80 million | 25,700 | 2.6 GiB |

I chose 32 KiB. Since scans read the tables with their own buffers, blocks have 8 KiB; see
[coordinator-scale.md](coordinator-scale.md). A later run of 32 KiB with 2 million rows gave 2.35 million and 34,700. A snapshot is dumped and installed at
310,000 rows per CPU-second.

Two wrong guesses. I began with a 1 GiB cache, assuming that more cannot hurt; a scan allocates every block, and with
the larger heap it ran three times slower. And my first figures (2.4-2.8 million at 16 KiB) came from a build with cgo,
where Pebble allocates outside the Go heap; the product is built without it. 90 million rows were not measured here.
Memory is bounded by the cache, four memtables and the retained log, not by the row count.

## Messages per write

A write cost four messages per follower: append, acknowledgement, a second append with the commit index, and its
acknowledgement. A shard's leader now [omits the second append](coordinator-cost.md#second-round).
At first it only waited for the next batch. `BenchmarkThreeReplicas`,
CPU µs per 600-byte write over all three replicas, old and new alternating, cgo build:

| Clients | Before | After |
|---|---|---|
| 1 | 2,734; 2,481; 2,678 | 1,935; 2,489; 2,347 |
| 32 | 546; 675; 547 | 436; 528; 546 |
| 1,024 | 213; 116; 114 | 140; 119; 120 |

The gain is at most a fifth at low concurrency and nothing at saturation. Throughput with 1,024 clients ranged from 5,000
to 59,000 writes a second with the machine's load. A read cost 14 µs with 1,024 clients and 210 µs alone. An idle host
with 17 groups uses 2.7% of a core.

## Failover

Random timeouts of 1.0-1.3 s passed in simulation with a 1 ms network. On a loaded real cluster, two groups needed a
second term in one failover. The followers of a silent leader now campaign in a fixed order, 200 ms apart. Freezing each
coordinator of a `dev up` cluster twice, the last group had a new leader 0.94, 0.90, 1.08, 1.81, 0.78 and 0.95 s after
`dev pause` returned. 24 freshly started `nimbara cp` processes, which must also find the leaders, all finished after
1.40, 2.52, 1.18, 2.73, 2.64 and 1.43 s.

A process that dies is replaced much sooner; see [failover.md](failover.md).

Timeouts count ticks, so a starved process suspects nobody. With a 60-node cluster and 24 uploaders pinned to two cores
for 30 s, there were no elections and no failed uploads.

## Bugs found

- **Apply convoy** (simulation, liveness). Each advance of the commit index became its own apply task. Once tasks came
  faster than their fixed cost, the queue grew without end. Waiting tasks are now merged.
- **Truncation past the applied index** (simulation, panic). A flush can include a task whose completion the node has not
  seen yet.
- **Leadership returned to a stalled disk** (simulation). The balancer saw a member with no groups and few missing
  entries. Members now decline transfers while a write is half a second old.
- **A 16 MiB command prevented every election from lasting** (host test under the race detector). Heartbeats waited
  behind it, and each new leader sent it again. Large appends are now fragmented, and repeated probes are dropped.
- **Repeated snapshots** (seen in a simulation trace). The log was truncated during the transfer. A leader now retains
  eight times more for a reachable replica. A transfer that outlasts even that is still repeated.
- **A busy group never raised its feature version** (reading the code). The check ran only with idle ticks.

## Storage and internal limits

The data directory holds `OWNER` (the name and shard count), `log/` (the logs of all groups, which share each sync) and
`state/` (the rows, flushed after 64 MiB of entries or a minute, and replayed from the log after a crash).

| Limit | Value | Beyond it |
|---|---|---|
| Members; shards | 128; 1,024 | Refused |
| One command | 16 MiB | Refused |
| Unapplied entries per group | 64 MiB | Writes are refused, and clients retry |
| Log kept in memory for a member that is down | 384 MiB over all groups; 8 times a group's share while a running replica catches up | The member receives snapshots |
| Snapshots sent at once per member | 2 | Queued |
| Snapshots received at once by a joining member | One more each second, while its link is not congested | Delayed |
| Age of a follower's state when it answers | 5 s | It refuses |
