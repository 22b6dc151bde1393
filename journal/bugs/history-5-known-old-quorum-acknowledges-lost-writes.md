# history-5: an isolated old quorum acknowledged writes that were lost

**Found by** a model that checked recorded histories. The manual stated it as a limit.

**How it showed.** Two coordinators and a gateway were cut off, and the cluster was restored and unlocked beside them. A delete and an empty
object through that gateway succeeded, and were gone after the partition.

**Cause.** A coordinator stopped only when another told it of a higher incarnation.

**Fix.** The *fleet lease*, which [cluster-incarnation.md](../cluster-incarnation.md) had rejected for its cost. The control leader knows when
it last heard from 35 distinct nodes, or from a majority of a smaller fleet. Customers' writes are accepted until `node.offline_timeout` after
that. Followers get the lease in the reply to their forwarded heartbeats, and count it from the request. A new leader or process has no grace.
The heartbeat of a node that has seen a higher incarnation is refused. `access unlock` waits for the nodes' first heartbeats, and then for one lease.

The first version counted only heartbeats, and so stopped the uploads to nodes that are reachable but silent. While the lease runs low, the leader
therefore sends a signed order to 160 nodes. One that accepts it counts too: a node that has moved has dropped the old order key.

Nodes of 7556186 state no incarnation. During an outage of the restored cluster they called the old quorum, ignored its replies, and still renewed
its lease: on separate processes it acknowledged a delete. Such nodes therefore count only by the probe, and that delete gives 503. While fewer than
35 nodes are upgraded, that costs 160 probes about every 10 s. `TestNodeThatOmitsItsIncarnationExtendsTheLeaseOnlyByAnOrder` covers it.

The lease is checked when a write is authorized. A write that passes began before the unlock, so it is one of those that the restore discards.
Full, suspended and exiting nodes count, so a full fleet can delete. Repair and audits do not use the lease.

**Second fix.** If 35 nodes stayed with the old coordinators, they kept acknowledging writes. The lease now needs a quarter of a large fleet, and the unlock
[a quorum that overlaps it](../two-histories.md).

**Third fix.** Old coordinators of ad2f78fe still need only 35 nodes. Unless the nodes prove that the lost history had feature version 4, the unlock now
[overlaps that lease](../two-histories.md#old-coordinators-and-nodes-of-earlier-releases). [A later fix](K1-earlier-releases-prove-no-unlock.md) has replaced that.

**Fourth fix.** [Reads need the lease too](followup-4-isolated-old-quorum-answers-stale-reads.md), [joins and retirements count only under it](followup-3-retire-renews-lease-of-old-quorum.md),
and it ends while a machine is suspended.

**Fifth fix.** The nodes [report joins and departures](../two-histories.md#a-fleet-that-the-old-side-has-replaced), and a backup with under 35 nodes needs the operator's statement.
The tests are `TestUnlockCoversEveryFleetOfTheLostHistory`, `TestJoinCountsForTheLeaseOnlyAfterAQuorumHasSavedIt` and `TestRestoreOfABackupWithoutNodesIsNotUnlockedBesideTheOldCoordinator`.

**What remains.** [Cases that no node can report](../two-histories.md#a-backup-with-under-35-nodes), such as a false statement.

**Cost.** Deletes, empty objects and bucket changes fail while the coordinators are cut off from almost all nodes in both directions, and so
do uploads. After a cold start, writes wait for the heartbeats. Without a control leader, shards accept writes for at most
`node.offline_timeout`. An unlock takes that long, 30 s by default. An idle follower calls the leader ten times a second.

**Tests.** `TestCustomersNeedTheHeartbeatsOfTheFleet`, `TestFleetLeaseNeedsTheLeaseQuorum`, `TestSilentNodeKeepsTheLeaseWhileItAcceptsOrders`,
`TestOnlyOneSideOfAPartitionedFleetAcceptsWrites`, and on separate processes `TestRestoreIsNotUnlockedWhileTheOldClusterHasTheNodes`
and `TestRestoreIsNotUnlockedWithTheNodesOfASmallerFleet`.
