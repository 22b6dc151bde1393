# raft-6: the old disk of a sole voter elected itself

**Found by** a model that tested the product. A founder returned with its disk from before b and c were added, and 12 to 32 of 400 objects gave 404, also after a restart.

**Cause.** Its poll needed no reply. It committed entries alone under a replica ID that was still a voter, and Raft took the diverged logs for equal.

**Fix.**

- A sole voter proposed every configuration that follows its own. If a peer reports one that its log lacks, it acts as an empty replica and is
  replaced, whatever it has committed since.
- A sole voter polls every member of the cluster. That covers a disk from a period of `set-replicas 1` or from just after an override.
- A node that knows no other member waits 2.5 s for one to contact it.
- Announcements are ordered by configuration before term, so the term of a diverged replica hides no leader.

**Why the election cannot be prevented.** A disk from a cluster of one coordinator, started where no other coordinator reaches it, leads until
one does. Compare two executions. In the first, a cluster of one stops at time T and starts again. In the second, its host is imaged at T, the
cluster grows, and the image starts in a partition with a client. The disk, the configuration file and every received message are equal, so the
process acts equally. In the first it must serve, since a cluster continues once all of its coordinators are up. Each way around that was rejected:

- An override after every restart of a single coordinator ends that promise, and the operator of the second execution would give it too.
- Nodes as witnesses are untrusted, may be in the partition as well, and reads must work without them.
- Forbidding growth from one coordinator leaves such clusters without a way to redundancy, and does not help those that have grown.

**Second fix.** The growth [raises the incarnation](../two-histories.md), so the nodes grant the old disk no lease, and it acknowledges no write unless it
knows no node. `TestDiskImageOfTheOnlyCoordinatorAcknowledgesNoWriteAfterAGrowth` runs on separate processes.

**Third fix.** An image from before a growth at feature version 3 or lower had the incarnation and the order key of the live cluster. The upgrade to version 5 now
raises the incarnation, and upgraded nodes refuse that image's probes. `TestDiskImageFromBeforeAGrowthAtVersion3AcknowledgesNoWrite` fails without that.

**What remains,** each with an expected failure:

- **The image runs v0.4.0 or earlier,** whose reads need no lease. In a partition with a new client, neither process receives a message from an upgraded one, and neither program can be
  changed afterwards. An upgraded client cannot refuse that release, because it has the same bundle and messages as one that is upgraded before its coordinators.
  `TestDiskImageWithItsVersion4ProgramAnswersNoStaleRead` shows the stale listing.
- **The image knows no node.** The two executions above then have no witness. Refusing customers until a node joins only moves the case: a new node would join the image as it joins
  a new cluster. `TestDiskImageWithoutNodesAcknowledgesNoWriteAfterAGrowth` shows the lost write.

**Test.** `TestDiskOfFormerSoleVoterElectsNoLeader` fails in 20 of 20 seeds on the previous code. `TestSoleVoterThatContinuedAloneIsReplaced`
fails without the first rule, `TestDiskFromBeforeARaisedReplicaCountElectsNoLeader` without the second, and `TestTermOfADivergedSoleVoterHidesNoLeader` without the fourth.

**Cost.** A cluster of one starts 2.5 s later. With one replica, a restart waits for all coordinators.
