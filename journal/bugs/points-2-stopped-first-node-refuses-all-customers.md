# points-2: after a new cluster's first node stopped, 40 healthy nodes gave no lease

**Found by** a model that tested the fix of [followup-3](followup-3-retire-renews-lease-of-old-quorum.md). Every customer got 503 until an operator's command.

**Cause.** The first node alone was the recorded fleet, and the record changed only under its lease.

**Fix.** The first fleet of 35 nodes is recorded without a lease. A restore of a backup from before it needs `--old-coordinators-stopped`.
Such a backup has no object with content.

**Sibling.** The first fleet was recognised by its last alias, which a restore or an override raises by 10,000. The nodes are now counted.

**Tests.** `TestFirstFleetThatCanStoreASegmentNeedsNoLeaseOfTheEarlierNodes` and `TestSkippedAliasesDoNotEndAProvisionalFleet`.

**Second sibling.** A restore brings back the record of its backup, and refused customers if too few of those nodes were left. The cluster cannot tell departed nodes from those that follow another history.
But such an unlock needs `--old-coordinators-stopped`, which states that there is none. The command now recounts once enough later nodes have rejoined, and waits up to 15 s for each next one.
`TestRestoredClusterAnswersWithOnlyTheNodesThatJoinedAfterItsBackup` shows that. A stored permission to recount was rejected, because it could outlast the next restore.
