# Automatic replacement of a coordinator

**Decision.** Every coordinator times each member's outage and gossips the result. When a majority of all members agrees, the control leader marks the
member as failed and assigns *substitutes*. They overlay the permanent assignment, and the groups move by the same steps as after `remove`.

## Problem

With 2, 2 and 1 voters, the loss of a [zone](zones.md) leaves exactly a quorum. A [restarted disk is not trusted](replica-recovery.md), so one
more restart stalled 43 of 129 groups until a person acted. A dead coordinator kept its votes for ever.

## Options

All were judged by analysis, and each chosen rule has a scenario in `internal/replication/simulation/zones_test.go`.

| Question | Rejected | Chosen |
|---|---|---|
| What changes? | Removing the member: its return needs a person. Rebalancing without it: unaffected replicas move too, and again at its return | Pairs of failed voter and substitute. Dropping them restores exactly the earlier voters |
| Who decides? | The control leader alone: a failover restarts its timer, and a minority that leads control would take every replica when the partition ends | A majority of the members, without those that have failed and are unreachable. A cluster that loses half of them at once replaces nobody |
| A crash loop? | A timer that each contact resets never expires | Outages add up until a connection lasts a minute. Ten crashes cause one replacement |
| A hung disk? | Adding up its stalls, like disconnections: syncs of 5 s everywhere would fail every member | Each member gossips the age of its oldest log write or apply. One operation must last for the timeout, and at least 16 s |
| Where? | Any free member: a zone with a majority acknowledges writes alone, which is worse than a missing voter | Within the zone limit, unless fewer than three zones remain |
| A full disk? | A check at the assignment alone: the copies themselves fill it | The receiver checks before each snapshot, and the leader reassigns |
| How fast? | The rule for a new member, one more snapshot a second: a substitute also serves customers | Two snapshots at a time. Control needs none, since every member is its learner, so it is first |

A failed member also stops being a learner of the control group. Otherwise a restart of all survivors would wait for its poll reply.
A member that an override excluded is still polled, because it may have continued another history.

**Five voters in two zones are 3 and 2,** so one zone can commit a write alone, and [its acknowledgement waits for the other](zones.md#a-second-zone). Four voters would keep every
write in both zones, but tolerate only one more failure, and six would copy three replicas of a group in place of two. Five was the stated goal.

## What failed

- A substitute was not promoted while the returned voter was *healthy*, which uses Raft's replication state. That state is not stable
  while messages are reordered, and 11 of 60 seeds promoted the substitute anyway. The check now uses gossip: 0 of 150.
- A member with a hung disk was marked as failed and still kept its votes: it was connected, so it counted as a voter that had returned.
- The first planner ignored where the data was. A member that was added and never started caused 3 needless copies in 9 groups, and a second outage
  during the return 4 or 5. It now prefers a present voter: 0.

## Measurements

The random simulation with zones, timeouts of 0.5 to 5 s, and zone crashes, pauses, partitions, rollbacks and low space passed 2,000 new seeds with
10,703 created replicas and 1.58 million acknowledged writes. Another 500 passed with overrides.

Real processes: 9 coordinators, 5 replicas, 128 nearly empty shards, no delay, a timeout of 15 s, and 8 boto3 clients without retries, on 4 shared cores.
Each column is one run. No request failed, and all 4,474 acknowledged objects were read back.

| | Zone killed | Zone frozen |
|---|---|---|
| Slowest request | 0.54 s | 1.15 s |
| From the timeout to 5 active voters in every group | 5.2 s | 8.7 s |
| p99 before the loss, and during the copies | 122 ms, 133 ms | 142 ms, 197 ms |
| Slowest request after one more SIGKILL | 0.16 s | 0.49 s |
| From the return to the earlier placement, of which 15 s are the wait | 23 s | 23 s |

Copies of large shards under load were not measured.

## The rules in detail

- A member that has been connected for a minute again copies its replicas back. `remove` keeps its substitutes.
- The control group is first. A substitute gets its vote before the failed coordinator loses its own.
- A substitute gives no zone a majority while three zones have coordinators. With two, each has the majority of some groups until
  the third has its replicas again. A write then also waits for the other zone, unless the group's replicas there have failed.
