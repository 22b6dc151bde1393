# Two histories cannot both accept writes

## Decision

Customers' requests need a lease from `fleet.GetLeaseQuorum` nodes, and `access unlock` needs `fleet.GetUnlockQuorum` nodes. The two overlap however
the lost fleet changes, because the nodes report that. Only `--old-coordinators-stopped` replaces the second. [The manual](../docs/recovery.md#writes-need-the-fleet) has the numbers.

## Problem

The lease needed 35 nodes of any fleet, and the unlock proceeded after a timeout whatever it had heard. So an old quorum with 35 of 20,000 nodes
[acknowledged writes that were lost](bugs/history-5-known-old-quorum-acknowledges-lost-writes.md). The journal had called that inherent. The
argument assumed that uploads to 35 nodes must succeed, but the guarantees allow their refusal.

## Options

| Lease | Unlock | Result, by calculation |
|---|---|---|
| 35 nodes | All but 34 | More than 34 of 20,000 nodes are always offline |
| A majority | A majority | Writes stop in a loss of 71% of the nodes, which the demonstration survives |
| A quarter | Three quarters | One node that joined after the backup breaks the overlap |
| A quarter | The least overlap and an eighth of the fleet | Built first. Where the lease is a majority, that margin covers a growth by a quarter, and refused 24 of 42 nodes after the loss of three of seven regions |
| A quarter | The least overlap in a fleet that has grown by a seventh | Chosen: one assumption for every size. That is 24 of 42 nodes, and six sevenths of a large fleet. Up to 143 nodes the lease is unchanged |

A lease from a quarter of the nodes of *each* restorable backup would also cover any growth. It was rejected, because the failure of a young
cluster's first few nodes would then stop its writes for a week.

## Costs

The lease is the age of the quorum's oldest confirmation, computed five times a second under the mutex that heartbeats need. `BenchmarkGetFleetLease`
has 50,000 nodes, and ran three times on four cores that also ran clusters:

| Method | Time |
|---|---|
| Sorted insertion of the 35 lowest ages, as before | 2.1, 4.7 and 6.1 ms |
| The same for a quarter | 132, 177 and 185 ms |
| A histogram of 256 buckets, which shortens the lease by at most 0.4% | 3.8, 7.5 and 9.4 ms |

While nodes answer but send no heartbeats, order probes must reach a quarter of the fleet instead of 35 nodes. A round probes at most half of it, 2,048
at a time, and ends once the lease is renewed. That cost is not measured on a large fleet.

## The disk of a former only coordinator

Such a disk [elects itself](bugs/raft-6-old-sole-voter-elects-itself.md) with the incarnation of the live cluster, so nodes granted it a lease. A growth
from one coordinator now raises the *announced* incarnation by 1. It is stored apart from the incarnation of the last recovery, because that one ends
tickets and repair leases, and requires a reconciliation.

The first plan ended there, and was wrong: the old disk has the current order key, so its order probes renewed the lease. A key rotation would leave
a window of its grace period. Instead the only coordinator of a cluster probes only the nodes whose heartbeats it has accepted. A cluster of one
therefore refuses writes while its nodes cannot send heartbeats. A cluster that grew before feature version 4 has no such record. So the upgrade to feature version 5 raises the incarnation
too, and a probe states its sender's incarnation in the piece's ID. An old program's probe states 0, which an upgraded node refuses. Older nodes accept it until the order key is
rotated. An automatic rotation was rejected: it would make every upgrade wait for a distribution, and leave an hour of grace.

## Overrides with a slow clock

Replicas order histories by epoch, and nodes by incarnation. If a slow clock gives a later override the lower numbers, the nodes refuse it, so it is
never unlocked and acknowledges nothing. But a repeated command read the clock again, and raised only the incarnation. The nodes then followed a history
that the returning coordinator [overwrote](bugs/operator-5-excluded-coordinator-overwrites-override.md). The command now reads the clock once, and the
leader refuses an incarnation that passes the nodes' while its epoch does not. A restore with `--after-incarnation` is the way out.

Rejected: stopping a replica that would discard an unlocked history. With correct clocks it sees the same messages, and must rejoin.

That left an earlier override which reached no node. A later one with a slow clock was unlocked and accepted writes, and a late unlock of the first
discarded them. Two histories without a common observer have no order, so the command now creates that observer. It waits until a lease quorum of the
nodes follows its incarnation, and records that. Those nodes block the unlock of any lower incarnation. Without the record, the unlock is refused until
the operator repeats the override, which is a new statement that the others' writes may be lost.

| Option | Result, by reasoning |
|---|---|
| Nodes report the incarnation that they left, and the unlock refuses an unknown one | Also refuses the ordinary second override, with correct clocks |
| An override expires unless it is unlocked in time | Replicated time stands still while the coordinator is stopped |
| The command fails without the nodes | A history that the nodes refuse must still get its shards back, because its backup is the way out |
| The command records the confirmation, before it overrides the shards | Chosen. With a lock it continues unconfirmed. Without one it stops, since nothing would keep other replicas from copying those shards |

The command takes longer by up to one heartbeat interval and 1 s. It needs a quarter of a large fleet, and fewer nodes could serve no read.

## A fleet that has grown since the backup

The unlock counted the backup's nodes, so the nodes that joined later could give the old coordinators a lease. Heartbeat replies now state the size of the
fleet, and nodes save it. A locked cluster states none, so after any number of restores the followers still report the size in the lost history. The unlock
uses the median of their reports. The size has 6 significant bits, because each new value costs every node a sync.

The median hid a change that only the last followers had seen. A change needs a lease quorum, so at least that quorum less the nodes that do not follow
have seen it: a tenth of a large fleet. The unlock now discards fewer reports than that at each end, and uses the highest and the lowest of the others.

## The fleet of the lease

The lease counted the present nodes, so [retirements and joins](bugs/followup-3-retire-renews-lease-of-old-quorum.md) gave an isolated quorum a new one.

| Option | Result, by reasoning |
|---|---|
| Refuse joins and retirements without a lease | A fleet that has lost three quarters of its nodes cannot be refilled |
| A flag on each node | Rewrites every record at the upgrade |
| One record of the last alias, the count and a bitmap of the departed nodes, which the leader updates only under the lease of the previous record | Chosen. An operator's command replaces it without a lease |
| Count a retired node for `gc.trash_retention` | A fleet that shrinks by three quarters in a week, by ordinary exits, would stop |

The first version [stopped a new cluster](bugs/points-2-stopped-first-node-refuses-all-customers.md) whose first node had left. A record of under 35 nodes now
changes without a lease once there are 35, so such a backup counts as one without nodes.

The lease uses `CLOCK_BOOTTIME`, so it ends while a machine is suspended. That is tested only with an injected clock.

## A fleet that the old side has replaced

Sizes hide a replacement. On separate processes the old side replaced its 42 nodes in three steps. The replaced ones followed the restore, the unlock succeeded, and the old side
acknowledged a write. This journal had called that inherent, short of a bound on the rate of churn. But each change needs a lease quorum, which includes a later follower.

Heartbeat replies now state the number of joins, departures and reinstatements, and nodes save it. The leader changes the record only after a lease quorum of the previous one has reported that number.
The unlock looks for a number up to which no mix of joins and departures gives a quorum, without the followers that report at most that number. The old side then has no later record either.
A node that reports too much counts like one that does not follow, so no rule for outliers is needed. `TestNoLostHistoryHasALeaseAfterAnAcceptedUnlock` checks that against a model.

| Option | Result, by reasoning |
|---|---|
| Announce the nodes of the last `gc.trash_retention` as the size | Needs no new field, but hides a shrinking fleet, whose quorum is lower |
| Announce the last alias | A restore skips aliases, and departures do not change it |
| Report the number, but change the record at once | Any number of nodes could join in the last 30 s of a lease |
| Wait for the quorum only once a backup exists | Spares a new cluster the wait, but leaves overrides open |
| **Always wait for the quorum** | Chosen |

The cost is that a change counts after up to two heartbeat intervals and 1 s, instead of 0.2 s. If the earlier nodes lose their quorum in that time, the fleet needs a recount.
`dev up` waits until all of its nodes count. A node syncs its session once for every 1.6% to 3% of the fleet that joins or leaves.

## The fleet of the backup

The first version derived the number of changes and the backup's fleet from the present facts. A [reinstatement](bugs/latest-1-reinstatement-hides-replaced-fleet.md) lowered the first, and a
[retirement under the lock](bugs/latest-2-retirement-under-lock-permits-unlock.md) changed the second. The control group now stores the number of reinstatements, and a baseline from the start of the lock.

| Option | Result, by reasoning |
|---|---|
| Refuse `node retire` under the lock | Leaves reinstatements, exits, recounts and settings, and the manual says to repeat the lost commands before the unlock |
| Use only the lease's record of the backup | Refuses the restore of a backup from just after many joins |
| **Store the nodes, the lease's record, the number of changes and `node.offline_timeout`** | Chosen |

Reasoning found four cases in which that was inexact. None was reproduced as a lost write on separate processes.

| Case | Fix | Test |
|---|---|---|
| An override by the program of v0.4.0 has no baseline until the control group reaches feature version 5, whose replicas refuse an unknown field | Under such a lock the admin program refuses to retire or reinstate nodes, and to lower `node.offline_timeout` | `TestFleetLeaseIsNotShortenedUnderALockWithoutABaseline` |
| The backup is of a locked cluster after a recount, and that cluster was unlocked later | A further lock adds the recounted fleet to the baseline, and the unlock checks each | `TestFurtherLockAddsTheFleetOfARecountToTheBaseline` |
| Nodes were reinstated and retired again while the successor of the backup's record waited for its quorum, and the old side reinstates them once more | The control group stores the nodes that were reinstated since the record, and the baseline counts them as possible members | `TestBaselineHasANodeThatOnlyThePendingLeaseRecordCanHave` |
| Just after an unlock, nodes still report the higher number of the lost history, so a change counted before they had saved it | Only a report from after the change's announcement counts | `TestCountOfALostHistoryIsNotSavedInThisOne` |

## A backup with under 35 nodes

Such a record changes without a lease, so its nodes prove nothing, and the restored cluster receives the same messages whether or not the old one runs. The unlock still succeeded, and now needs
`--old-coordinators-stopped`. That was rejected earlier as a new name for the assumption. But the operator can know the fact and was not asked, and such a backup has no object with content.
The unlock sees the record of the backup. Binding a small fleet once it has a backup was rejected, because it brings back
[points-2](bugs/points-2-stopped-first-node-refuses-all-customers.md) for everyone who starts the backup before the nodes.

In what remains, no upgraded program can tell the two sides apart:

- **A false `--old-coordinators-stopped` or `recount-fleet`.**
- **A hypervisor stops every clock of the guest.** The process cannot tell that from no pause, until its lease ends.

## Reads need the lease

An isolated quorum [answered stale reads](bugs/followup-4-isolated-old-quorum-answers-stale-reads.md), because reads were to work during an outage of the fleet.
The brief promises fresh reads, and no read without nodes. The cost in availability, by reasoning:

| Situation | Before | Now |
|---|---|---|
| Under a quarter of a large fleet runs, or under 29 nodes or half of a small one | HEAD and LIST work. A GET rarely finds 29 pieces | 503, from 30 s after the loss |
| Only the coordinators are cut off from the nodes, in both directions | Every read works | 503 |
| All coordinators have restarted | Reads work with the first leader | They wait for the nodes, up to one heartbeat interval of 6 s |
| The control group has no leader | Reads work for 35 s | For the rest of the lease, about 28 s |

The first attempt kept the minimum of 35 nodes, and `TestReadsNeedExactly29GoodPieces` failed: a download must work with 29 of 80. The minimum is now 29, so the unlock
of a fleet of 51 to 122 nodes needs up to 6 more.

Exempting the later calls of a running download was rejected, because they would accept a revoked key.

## Old coordinators and nodes of earlier releases

The lease of v0.3.0 needs 35 nodes of any fleet, and that of v0.4.0 follows joins and retirements without a quorum. Nodes of both report no changes. The first fix raised the unlock's quorum
for v0.3.0 only, and took a missing report for no change. That [left a loss](bugs/K1-earlier-releases-prove-no-unlock.md).

Only a cluster at feature version 5 now announces the number of changes, and no older program can run in such a cluster. A follower without that number counts like a node that does not follow.

Rejected: the backup's feature version. It would refuse the backup of a cluster that has been upgraded since, and says nothing of the nodes.

## Pending challenges

A recovery [dropped every pending challenge](bugs/known-38-restore-drops-challenges.md), because the lost entries may have let the node purge the piece.
But a node with a pending challenge gets no filter, so it trashed the piece at the earliest when the lost entries began, and serves it for
`gc.trash_retention`. Challenges are now kept if the loss is shorter than half of that. The other half covers the time until the old cluster stops.
Deciding when audits resume was rejected, because control time stops between the command and the start, so it is no better a measure.
A kept challenge is no longer overdue, since its node cannot answer while audits are paused. The node stays contained, so that repair cannot give it the piece.

## An interrupted override

The overlap assumes that a node which follows the new history refuses the old one. An override that stopped after its first request has locked access but
started no incarnation, and its unlock succeeded. It now fails until the override is repeated, as `TestRepeatedOverrideLocksOutTheOtherAdmins` checks.
