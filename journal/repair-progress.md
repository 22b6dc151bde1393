# One definition of health, and repair that makes progress

**Decision.** `ranking.Assessor` is the only code that counts a segment's pieces. Health includes the limits of failure domains.
Retrievable excludes every node that is not expected to serve. A segment below 29 retrievable pieces is a salvage attempt, with a
twentieth of the bytes. A job reads nothing without enough targets.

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
