# Zones

**Decision.** A coordinator's zone is a field of the replicated member list. The planner that assigns voters limits each zone to a minority of
every group. A group moves a voter through a joint configuration, and with two zones left a write waits for both. Read rounds overlap, and between zones fitness compares only remote links.
[Automatic replacement](automatic-replacement.md) covers long outages.

## Problem

Voters were consecutive members. A model that tested the product killed one site's 3 of 9 coordinators: 43 of 129 groups lost their quorum, a third
of the GETs and every LIST failed. With 12 coordinators and 3 replicas, each site held every replica of 21 groups.

## Placement

| Option | Judgement (by analysis) |
|---|---|
| Order the hosts well | Only 7 of 280 assignments of 9 were safe, and none after growth |
| A zone in each configuration file, spread by gossip | Replicas would move after each restart of a rollout, and a dead member has no zone |
| A zone in the member list | **Chosen.** One entry sets all zones, and a backup has them |

The leader computes the assignment and the entry carries the result, so apply did not change. Only the proposal needs feature version 4.
Members without a zone share one, which gives the former assignment. A mixture is refused, because it would overstate what survives.
If no minority is possible, as with two zones, the limit is the lowest that is. A test compares the planner with a search of all subsets.
It takes 65 ms for the largest cluster, 128 coordinators and 1,024 shards. Rezoning 9 running coordinators with 128 empty shards took 2.9 s.

Status counts the voters that groups have and that are active, not the intended ones. So it reports a move in progress and a dead coordinator.

## Moving a voter

A group used to promote all new voters before it demoted any. With 2, 2 and 1 voters, a sixth can give one zone half of them, and that lasted
until the slowest copy ended.

| Option | Judgement |
|---|---|
| A demotion in the fullest zone after each promotion | Built first. The loss of that zone between the two entries stalled the group |
| Demote first | The same gap, with 2 of 4 |
| A temporary voter in the smallest zone | Safe for 5 voters with one more copy. No set of 4 voters in 3 zones is safe, so it fails for 3 |
| **Joint consensus** | Chosen. The old and the new set are both safe, so their joint quorum is too |

I expected polls, grants and overrides to need a redesign, since they assume one set of voters. They needed no change. Every voter of either set keeps
`is_voter`, and a second field marks the two that differ. A poll already waits for all replicas, and an override already builds a new set. Only the three
functions that count a quorum changed, and they became one.

A step is joint only if a single change would depend on one zone while the present and the intended voters do not. So a cluster without zones takes
the same steps as before. That rule also covers `set-replicas` between 3 and 5, which now changes two voters at once. It needs feature version 4.

## A second zone

Five voters in two zones are 3 and 2, so one zone committed writes alone, a fraction of a millisecond before a 15 to 35 ms link could carry them to the other.
Before the replacement, a quorum needed both zones, so the replacement made the last writes less safe.

| Option | Judgement (by analysis) |
|---|---|
| Four or six voters, half in each zone | Every write is in both. But 3 replicas would become 2 or 4, and the planner needs a second voter count |
| Always wait for the other zone | With voters 2 and 1, the restart of the single one stops the group, which the replacement exists to prevent |
| **Wait for the other zone while one of its voters responds and keeps up** | Chosen. It delays only the acknowledgement, so the log and its format are unchanged |

A write then takes the same round trip as with three zones. The rule also applies to a cluster that has only two. A failure of the remote voters
delays writes by at most 2 s. What remains is inherent: a zone that is cut off from all others must either refuse writes or hold their only copies.
A read, or the retry of a write whose first attempt timed out, can see a commit up to one round trip before the second zone has it.

`TestDestructionOfASecondZoneLosesNoAcknowledgedWrite` destroys the second zone under 1,000 writes a second, and continues by an override.

## Distance

`nimbara-lab faults --scenario zone-distance` has 9 coordinators, 5 replicas, 8 shards, and round trips of 30, 50 and 70 ms. Nodes have no delay.
Three gateways send 24 sequential requests each for the same keys of 100 bytes. The ranges cover the three gateways' means in three alternating
runs of each program, on 4 cores of a machine with a load average near 100.

| Request | Round trips to a leader, and to a quorum | Without delay | One read round at a time | Overlapping rounds |
|---|---|---|---|---|
| PUT | 2 and 1 | 24 to 69 ms | 116 to 147 ms | 113 to 147 ms |
| GET | 1 and 1 | 3 to 10 ms | 86 to 106 ms | 74 to 88 ms |
| LIST | 1 and 1, of the slowest shard | 3 to 11 ms | 118 to 161 ms | 106 to 132 ms |

No coordinator was unfit and no leader changed. A read used to wait for the round in progress before its own began. In the simulation, with
100 reads a second, overlap lowered the mean from 1.60 to 1.15 quorum round trips. The first version overlapped in every cluster. Without zones
a slow round means a pause or overload, where more queries cannot help, so that case was left unchanged. That was wrong for [busy machines](coordinator-cost.md#repair-beside-customers), and rounds now overlap everywhere.

A ticket issued in advance would remove a PUT's first round trip; that is not built. A clock lease would remove the quorum round, and is
rejected because a paused leader would then give wrong answers.

**A wrong guess:** that distance was already handled, because each link subtracts its lowest round trip. A storm that lost one zone then made all six
survivors report `slow_network`. Each had 3 remote links of 5, so its median was remote. A remote peer's report omits the link to its receiver,
which leaves 2 of 4, so that median was local. Any congestion between the zones made everybody an outlier: 20 of 20 seeds with a mean
queue of 25 ms. With only remote links compared, none of 20 fails, and a single slow member is still demoted.

## The storm

`storm --zones 3 --nodes 140 --segments 25000 --calm 3s` ran at 54b5ee2b on an idle machine with 32 cores. About 23,100 segments were injured.

| Run, in order | Detection, s | Safe, s | Background rate in successive samples, cores |
|---|---|---|---|
| Region alone | 4.3 | 5.5 | 1.9, 6.9, 6.3, 7.9, 8.5 |
| Zone 0 frozen | 6.2 | **12.7** | 1.3 to 1.6 for 7 s, then up to 3.1 |
| Region alone | 4.4 | 4.7 | 1.6, 4.2, 8.9, 17 |
| Zone 1 destroyed | 4.3 | 4.8 | 2.2, 5.3, 13, 15 |
| Region alone | 4.5 | 5.1 | 2.1, 6.8, 12, 19 |
| Zone 2 frozen | 4.3 | 4.2 | 2.2, 5.4, 14, 20 |

I expected the lost worker and its leases to cost most. They cost nothing here, since a lease ends before the detection and the cores are shared. The miss comes from the
[background rate](background-rate.md). Zones 1 and 2 are 70 ms apart, so the loss of zone 0 raised the p99 of reads from 145 to 205 ms and of writes from 210 to 360, before any repair.
A gateway's baseline follows that within about 10 s, but stands still once repair runs. The transfers then count as delayed, which ends the fast growth of the rate. They recover
when the substitutes give one zone a majority.

The controller now subtracts the [delay that precedes a repair](background-rate.md#latency-that-repair-does-not-cause). Three runs without zone 0 were then safe after 9.9, 8.9 and 5.6 s, with a worst p99 of 795, 571 and 413 ms.
The region alone was not timed again, and the rate was not logged, so what limits the slower two is unknown.

One run each on 4 shared cores supports that: at the first sample after the detection, 23% of the transfers were delayed with an offline timeout of 5 s, and none with the default of 30 s.
The second time to safe is not comparable, because containment had started the repair earlier. So the miss should need a short timeout, or a zone that fails during a repair.
The baseline now [adopts a rise after two periods](background-rate.md#short-repairs).

The other three combinations ran once each with 100 nodes and 5,000 segments on 4 shared cores, and so did zone 2 frozen with 128 shards. None had a group without a quorum, a failed request,
a demoted coordinator, or an honest node that was offline or contained. Five voters were back 3.5 to 5.5 s after the timeout, and 10 s after it with 128 shards.

With each worker limited to 0.2 cores, that small storm took 13.0 s with the region alone, 16.2 s with zone 0 frozen and 28.8 s with zone 1 destroyed, at a load average of 500 to 900. In the last run
the workers together used little more than one worker's limit for 15 s. That storm has four batches, so probably one worker had leased the rest. A long storm with limited workers was not measured.

An earlier attempt with 400 nodes, 128 shards and 50,000 segments ran into a time limit of 100 s in all six runs, and gave no figures.
