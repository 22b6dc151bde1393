# operator-5: a coordinator that a second override excluded overwrote the cluster

**Found by** a model that tested the product. A continued alone by an override, and B and C then continued without A by another. When A rejoined, B and C
copied its replicas, and all 40 later uploads gave 404.

**Cause.** Histories were ordered by an epoch, which was the local one plus 1 without a quorum, and unchanged with one. Two overrides
share no coordinator, so no counter can order them.

**Fix.**

- Every override starts an epoch. The command takes it from the sequence of the cluster incarnation: the Unix time, or above every value
  that a remaining coordinator knows. The groups thus prefer the history that the nodes and gateways prefer.
- Each remaining replica becomes silent, and all poll each other. The one with the best log commits that log, the new time and feature
  version, and the new configuration in one write. Replicas whose logs are prefixes of it stay voters, and record the epoch in their log header.
- Gossip and poll replies carry each replica's epoch. A replica that hears of a higher one acts as an empty one until it is replaced. Grants,
  snapshots and announcements of a lower epoch are ignored.
- If no replica of an overridden group has kept running, its poll also waits for the members that were excluded. They may have
  continued by another override, and only they can say so.

**Rejected, by reasoning.** Forcing a single voter, as the case without a quorum did: the most common override, a cold start with one dead
member, would leave one copy of each shard until all were copied again. Electing a leader first and then changing the epoch: a crash between
the two leaves a forked log under the old epoch.

**Failed attempt.** An override first kept its lifetime of 60 s. In seed 202705, a restart interrupted one, and the replicas that had joined
stayed silent although all members were back. It now expires after 15 s.

**Test.** The simulation keeps one reference history per epoch. It fails if replicas of one epoch differ, an epoch is started twice, an
earlier one leads after a later one, an override loses a committed entry of a remaining member,
or the groups do not settle after the faults. `TestGuaranteesHoldAcrossOverrides` mixes the random
faults with overrides on random survivors, with rollbacks and interruptions. It omits membership changes. The previous code failed 11 of its 40 seeds, and
every seed of `TestExcludedMemberYieldsToLaterOverride`. With the fix, the 5,000 fresh seeds from 300000 pass in
`TestGuaranteesHoldAcrossOverrides` and in `TestGuaranteesHoldUnderFaults`.

Those tests [miss the removal of single parts](../regression-tests.md). `superseded_history_test.go` scripts the poll and each check of the epoch.

Three checks depend on overrides:

| Check | Reason |
|---|---|
| A read succeeds only in the epoch in which the node received it, and sees every entry applied by then. | An override ends the leadership, which fails its reads. |
| An override moves a shard to exactly an hour past the later of its own time and the wall clock, so successive leads add up. | Tickets issued after one override are an hour ahead of the clock. With one hour in all, the next would not expire them. |
| An override keeps the committed entries in each remaining member's store and log, unless that member has no store of the group. | A rollback of the store alone can leave a log without the rows at its base. A start treats that replica as lost, so its entries are lost if otherwise only excluded members hold them. `TestOverrideTreatsALogWithoutAStoreAsALostReplica` needs this exception. |

**Cost.** An excluded coordinator copies its replicas again, also after an override with a quorum. Until it is back or removed, a restart of
all of a group's surviving replicas needs another override. With 5 coordinators, 3 replicas and two excluded, one restart made 42 of 100 keys
unavailable, against 17 at 7556186. Another running coordinator is no evidence against a later history, because it keeps no epoch of a
group without a local replica. The survivors must run this release. The log header and the messages have new fields.

That wait stays. The group's only replica has restarted, so continuing would trust a disk that may be an image from before the excluded members
returned. Removing them ends it, as `TestSurvivorsRestartInTurnOnceTheExcludedMembersAreRemoved` shows.

**Limit.** If the admin's clock is behind the time of an earlier override that no remaining coordinator knows, the order is wrong. Nodes that
saw the earlier one refuse the later incarnation, so it [acknowledges no write](../two-histories.md#overrides-with-a-slow-clock).
`TestRepeatedOverrideDoesNotTakeTheNodesOfAHigherEpoch` covers a repetition of the command. An earlier override that no node saw cannot be
unlocked, as `TestOverrideThatNoNodeFollowedIsUnlockedOnlyAfterItsRepetition` checks.
