# procedures-2: a trial of a backup from before a removal took over returning nodes

**Found by** a model that repeated [restore-5](restore-5-returning-nodes-follow-trial-restore.md) with an earlier backup. All live coordinators stopped.

**Cause.** The removed coordinators were members in that backup, so a trial at their addresses counted as a restore in place.

**Fix.** `cluster restore` asks the previous addresses for their members. If a cluster answers and has none at a restored address, the new one
awaits a join token.

**Limit.** If the command reaches no live coordinator, its inputs are those of a real restore in place. The manual says where to run it.

**Cost.** A restore takes 2 s longer if no old coordinator answers.

**Test.** `TestRestoreAtAnAddressThatTheLiveClusterHasLeftRefusesNodes`, on separate processes.
`TestTrialThatReachedNoLiveCoordinatorTakesNoNode` shows the limit as an expected failure.
