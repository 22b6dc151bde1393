# One definition of health, and repair that makes progress

**Decision.** `ranking.Assessor` is the only code that counts a segment's pieces. Health includes the limits of failure domains.
Retrievable excludes every node that is not expected to serve. A segment below 29 retrievable pieces is a salvage attempt, which is
[urgent while such attempts succeed](bugs/scale-10-salvage-is-not-urgent.md), and otherwise has a twentieth of the bytes. A job reads nothing without enough targets.

## Problem

Ranking, the reports and `verify` each counted slots in their own way. Ranking queued a segment if 29 holders were online, whether or not
their pieces were lost. With 45 of 100 nodes wiped and running, the unrecoverable segments ranked first and took the whole cap.

## Unrecoverable segments

| Option | Why not |
|---|---|
| Never try them | A node that is suspended for dropping 1% still has 99%, and a piece that is marked lost can reappear |
| Rank them last | Background repair after a storm takes a week, and these segments may be the closest to loss |
| Rank them with the moves | They would delay exits, and get nothing while any repair is urgent |
| Chosen: their own rank and share | Health 80 never needs repair, so its rank was free, and the protocol between coordinators is unchanged |

The worker asks for the doubtful pieces first, so a hopeless attempt moves no piece. On real processes, with 500 segments and 45 of 100
nodes wiped, 371 repairs made every recoverable segment safe with 16.8 MB read and 9.4 MB written, and status and `verify` agreed on the rest
(one run, before the worker read in that order).

The cost of the strict definition: status calls a segment unrecoverable if its holders are only suspended, although a read may succeed.

## Counting failure domains in a scan

The largest subset of slots within three overlapping limits is a matching problem. Health instead takes the slots greedily in order of piece
number. That is enough, because adding a holder with room or removing an excess slot never displaces a healthy one.
`TestEveryWriteOfAPlanAddsAPiece` checks this.

Hash sets per row are too slow for 90 million rows. The scan counts slots per region in an array, and per subnet and owner only for
domains with more nodes than their limit. It builds the exact `Occupancy` only if one of those is exceeded.

`BenchmarkScan/injured`, CPU time per row at load average 75, two alternating runs: 745 and 749 ns in a299222, and 1,205 and 1,583 ns now.
Reading rows through iterators instead of tables accounts for 305 and 390 ns of that. The rest is the domains and the removal of the AVX-512
kernel that listed a row's holders; they were not measured apart.

## Waiting for targets

A repair needs 6 targets, or enough to make the segment safe. Demanding 6 in every case would leave a fleet of 52 nodes injured for ever.
With the exception, a segment gets at most one small repair before it is safe. The checker estimates targets by region, and the worker checks
the real selection.

## Returning nodes

When most of a fleet returns over seconds, each segment passes through the urgent range just as it becomes readable, and all were rebuilt.
A grace for urgent segments would delay a real emergency. The checker instead postpones repair while the number of offline nodes is falling.
An owner could fake that by cycling nodes, so a postponement is bounded and is followed by a cooldown of four times its length.

That included urgent segments, and [lost objects](bugs/rebuild-1-returning-nodes-suspend-urgent-repair.md). They now never wait. Letting those from 35 to 40
wait for one offline timeout was not built: it needs a second timer, and every segment passes through 29 to 34 anyway.

The waste is the repair rate times the time in which segments are readable and urgent. On real processes, 80 of 98 frozen nodes resumed over 30 s, with
1,500 segments of 100 kB and a limit of 5 MB/s. One run each:

| Urgent repair | Segments rebuilt | Read | Written |
|---|---|---|---|
| Waits | 0 | 0 | 0 |
| Does not wait | 345 | 34.6 MB | 10.5 MB |

Without a limit, the waste can exceed a small cluster's content. At e2a7de2c, all 98 nodes were frozen for 55 s, with 10,000 segments of 29 KiB and one worker on a loaded machine.
The rows are consecutive, so the later ones found sources in the worker's cache.

| Nodes resumed over | All online after | Repairs | Read | Written |
|---|---|---|---|---|
| 0 s | 5 s | 4,868 | 178 MB | 58 MB |
| 5 s | 6 s | 9,327 | 145 MB | 91 MB |
| 30 s | 31 s | 13,699 | 13 MB | 87 MB |

No counter of bytes rose after the last node was online. So the waste follows the workers' rate and the duration of the return, and not the number of segments.

## Leases across a failover

Leases exist only in the memory of a shard's leader, so a new leader leased running jobs again. In one of 50 seeds of `faults`, a shard
changed its leader 5 times during a job of 9 s. Four jobs then stored the same 18 pieces, and only 49% of the run's repair bytes were useful.

| Option | Verdict |
|---|---|
| Replicate the leases | Not built. It adds a log entry to every batch, for state that a worker can repeat |
| A worker drops a segment that it is already repairing | Not built. With many workers, another one gets it |
| A worker cancels its job | Not built. Frequent failovers would let no long job end |
| **The leader names the unknown leases of a renewal, and the worker answers with their unfinished segments** | A new leader offers no work for 0.4 s, which is two renewals |

With one failover in a test, repair read 7.7 MB for a segment of 4.2 MB before, and at most 4.6 MB now. That seed then had 90% useful
bytes in one run, but a seed does not fix the timing. A worker that takes longer to find the new leader still causes duplicate work.

## The rules in detail

Background repair handles at most 500 segments a second, also without a bandwidth limit.
A salvage attempt first asks for the pieces that are marked lost or are on suspended nodes, and reads the others only if enough
of those verify. The order is approximate, because workers lease some work ahead.

While offline nodes are returning, a repair that is not urgent waits if their return would make it unnecessary. Nodes count as returning while the
number of offline ones falls by 5%, and by at least 3, within `node.offline_timeout`. The wait ends after at most 10 such timeouts.

### What a repair writes

A repair fills the slots that are empty, lost, excess or on unhealthy nodes, as far as targets and space
allow. It leaves a slot listed if its node may return:

- The node has been offline for less than `repair.slot_retention` (12 h).
- Most of the node's region is offline, and the segment is injured. Background repair replaces such slots later.

It replaces those slots too if the segment would otherwise stay below a health of 66, or 58 with background repair off.

### Deferred segments

A segment that needs a repair or a move is **deferred**, and uses no bandwidth, if:

- fewer than 29 of its holders are online; or
- too few nodes can take a piece. A repair reads 29 pieces, so it waits for 6 targets, or for enough to make the segment safe.
  An urgent repair and a move need one.

It returns to the queue when a scan finds that holders or targets are back. If a worker tried it and gained nothing, it is retried
after 1 s, then after twice as long each time, up to 10 min; at most 8 s once a node has returned. A salvage attempt waits 16 times
as long, up to the same 10 min. A fall in the segment's health ends the delay.

`checker.cpu_budget` (0.5 cores for all shards) sets the period of the scans, with a minimum of
1 s. A scan starts early when a threshold changes, or when 1% of the nodes become healthy or unhealthy. For half of
`node.offline_timeout` after that, the change of a single node is enough. A segment that is committed below the
threshold, or falls below it when a piece is marked lost, is queued without a scan.

### Exit

Each piece of an exiting node is read from that node, verified and stored elsewhere, independently of the segment's other pieces.
A piece that is missing or corrupt is rebuilt from 29 others. After a timeout or another error, the rebuild waits until the node has a
pending challenge, or has supplied no piece for twice `node.offline_timeout`. The node becomes `exited` when:

- every shard has scanned a snapshot, taken after it learned of the exit, in which no slot names the node;
- the node has no unanswered audit challenge; and
- it is neither suspended nor disqualified.

## The main job after the fixes of suspensions, spools and failovers

These are single runs with 140 nodes, on a machine with a load average near 100. Each storm had 3,000 segments of 29 KiB and `--kill-leader --second-loss --cheaters`.

| Run | Safe after the detection | Lost or wrong objects | Cheaters caught | Honest nodes penalised |
|---|---|---|---|---|
| `demo` | | 0 of 742 | | |
| Local storm | 7.9 s | 0 | 4 of 4 | 0 |
| Three zones 200 ms apart, limit of 4 MB/s | 48 s, or 1.18 times the useful bytes at the limit | 0 | 4 of 4 | 0 |

The last run printed a peak of 5.3 MB/s. A repetition showed why: the lab dates its counters from before the loss at the detection, and 24 MB of the cheaters' pieces had been
repaired by then. Without cheaters, the peak was 7.7 MB/s under a limit of 8, across the kill of the leader.
