# Figures that follow the repair, and the tail of a storm

**Decision.** A shard's leader remembers the segments that a scan finds below the threshold, and counts each by its current record until the next scan (`injuryTracker`).

## Problem

In a run of [the full fleet](fleet-scale.md) at bda89f37, 1,000,986 injured segments were safe 39.8 s after the detection. The reports came from scans alone, and lagged:

| Seconds after the detection | Repaired | Queued | Reported below the threshold |
|---|---|---|---|
| 21.7 | 529,677 | 455,454 | 544,781 |
| 28.5 | 891,736 | 61,707 | 325,765 |
| 30.6 | 912,751 | 24,564 | 276,131 |
| 35.0 | 931,633 | 15,527 | 222,679 |
| 37.1 | 931,633 | 12,228 | 195,513 |

The 473 urgent segments were therefore reported until the last scan, and `seconds_to_not_urgent` was 39.8 too.

## Options

| Option | Verdict |
|---|---|
| Scan more often | It takes the cores that commits and customers need |
| Count the queue | It omits the segments that wait for targets or a grace, and a leased segment keeps its rank until its job ends |
| Count the table of [the lowest tenth](ranking-from-memory.md) | A large loss injures more than it has |
| Subtract the previous record at each write | It needs no memory, but must know which writes the snapshot has, and assesses every write twice |
| **Remember the injured segments of the scan** | A write replaces a segment's figures, so its order relative to the snapshot does not matter |

Only the last was built. It costs a map entry for each injured segment, and an assessment for each write to one of them or during a scan. That CPU time was not measured.

## What is exact

The figures equal those of a scan, under the last scan's fleet view, of its snapshot with each injured segment replaced by its current record. A property test compares them while writes and deletions interleave with the scan.

- After a large change of the fleet, or with more injured segments than the queue's capacity, the report has the snapshot's figures, as before.
- After a small change, the count stops at 1 and the report requests a scan, because the change may have injured other segments.
- A new leader reports nothing before its first scan. A request for a fresh scan gets only that scan, so the benchmark's test of safety is unchanged.
- A segment that a later write injures is [tracked too](bugs/K22-operator-views.md).

## The tail of that run

From 30.6 s to the end, the queue held the leases of two or three workers. The evidence is the coordinators' call counts and the machines' CPU time, since only one other worker was profiled.

| Observation | Conclusion |
|---|---|
| No `LeaseSegments` call after 33 s, and at most 2 a sample from 30 s on each coordinator | Nothing waited for a worker, a scan or an expired lease of the killed coordinator |
| From 31 s on, a commit took 0.1 s or less. Until then it took 1.2 to 1.8 s on two coordinators | The commit window delayed the bulk on those two, but not the tail |
| About 400 renewals a second until 35 s, then 190. A worker with leases on all 128 shards sends 213 | Two workers had leases, and then one |
| 29 workers were nearly idle by 29 s. One worked until 31 s, one until 35 s with over half of its time stolen, and one until 38 s with 17 to 30% | The tail is the backlog of the slowest workers |
| From 35 to 37 s, the queue fell by 3,299 without a further repair | Those jobs had already committed pieces. The observer waits for an empty queue, and may have waited for segments that were safe |

Another worker takes over a repair that is not urgent only after 60 s without a stored piece, one shard at a time, so none did. [The tail of a storm](repair-tail.md) has the fixes.
