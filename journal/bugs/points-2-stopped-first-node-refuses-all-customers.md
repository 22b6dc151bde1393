# points-2: after a new cluster's first node stopped, 40 healthy nodes gave no lease

**Found by** a model that tested the fix of [followup-3](followup-3-retire-renews-lease-of-old-quorum.md). Every customer got 503 until an operator's command.

**Cause.** The first node alone was the recorded fleet, and the record changed only under its lease.

**Fix.** The first fleet of 35 nodes is recorded without a lease. A restore of a backup from before it needs `--old-coordinators-stopped`.
Such a backup has no object with content.

**Test.** `TestFirstFleetThatCanStoreASegmentNeedsNoLeaseOfTheEarlierNodes` fails without the fix.

**What remains.** A restore brings back the record of its backup. If too few of those nodes are left, the cluster needs `admin access recount-fleet`, which its alert names.
