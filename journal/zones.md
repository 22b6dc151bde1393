# Zones

**Decision.** A coordinator's zone is a field of the replicated member list. The planner that assigns voters limits each zone to a minority of
every group. A group moves a voter through a joint configuration, and with two zones left a write waits for both. Between zones, read rounds overlap and fitness compares only remote links.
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
a slow round means a pause or overload, where more queries cannot help, so that case is unchanged. The CPU cost of overlap was not measured.

A ticket issued in advance would remove a PUT's first round trip; that is not built. A clock lease would remove the quorum round, and is
rejected because a paused leader would then give wrong answers.

**A wrong guess:** that distance was already handled, because each link subtracts its lowest round trip. A storm that lost one zone then made all six
survivors report `slow_network`. Each had 3 remote links of 5, so its median was remote. A remote peer's report omits the link to its receiver,
which leaves 2 of 4, so that median was local. Any congestion between the zones made everybody an outlier: 20 of 20 seeds with a mean
queue of 25 ms. With only remote links compared, none of 20 fails, and a single slow member is still demoted.
