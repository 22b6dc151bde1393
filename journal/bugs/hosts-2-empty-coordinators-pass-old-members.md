# hosts-2: two empty coordinators gave a restored cluster the old member list

**Found by** a model that tested the fix of [drills-5](drills-5-empty-coordinator-gives-restore-old-members.md). Two old hosts had empty disks, and two others
returned with theirs. After `coordinator add`, the restored cluster listed superseded coordinators as members, and `wait` failed.

**Cause.** The restart of the added coordinator discarded the old list, but the other empty coordinator sent it back. That stream had no
cluster ID, so the new process saw only one cluster.

**Fix.** No coordinator takes a member list from a stream without a cluster ID, also if it is empty itself.

**Cost.** An empty coordinator also reconnects every 2 s to another empty one that lacks its list.

**Test.** `TestMembershipCrossesNoClusterBoundaryThroughAnEmptyCoordinator`, whose case of two empty coordinators had expected the list to pass.
