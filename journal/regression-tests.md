# Do the regression tests still reach their bugs?

**Decision.** A regression test scripts its scenario and checks its precondition. A seed or a race may accompany it, but is not the evidence.

**Problem.** The tests of [override-2](bugs/override-2-longest-log-reports-older-configuration.md), -3 and -4 passed without their fixes,
because any change of the protocol gives a seed another execution. Those now have scripted scenarios.

**Method.** The 456 files in bugs/ at 5da6c0df were sorted by title and by whether their tests use seeds, goroutines, sleeps or processes. For the
losses and wrong answers among those, each fix was removed from 18aa13f7 through `go test -overlay`, and the named tests ran with their default seeds.
Where a later design has replaced the fix, its mechanism was removed instead. *Fails* means that the test failed with the bug's symptom or with the assertion
meant for it. Each ran once, unless a count is given. *Passed* concerns only the named tests, not the whole suite. Every new test passes with its fix.

| Bug | Removed fix | Test | Result |
|---|---|---|---|
| operator-5 | `AbsentMembers` of the forced configuration | `TestExcludedMemberYieldsToLaterOverride` | **Passed**: its member is a sole voter, which polls everyone. New `TestSurvivorsOfAnOverridePollTheExcludedMember` fails |
| operator-5 | `observeHistory` for a higher epoch | The same, and `TestGuaranteesHoldAcrossOverrides` | **Only random seeds failed**, by a timeout. New `TestSupersededLeaderStopsAtTheFirstGossipOfALaterEpoch` fails |
| operator-5 | The epoch check of Raft messages | The simulation's override tests | **Passed.** New `TestRaftMessagesOfASupersededLeaderAreIgnored` fails |
| operator-5 | That of snapshots | The same | **Passed.** New `TestSnapshotOfASupersededLeaderIsRefused` fails |
| operator-5 | That of grants, and separately that of announcements | The same | **Passed.** New `TestRestartedReplicaIgnoresTheAnnouncementAndGrantOfASupersededLeader` fails for each |
| operator-6, leads-2 | The four checks, `observeHistory`, and the removal of excluded replicas | `TestOverrideWithQuorumDiscardsEntriesOfExcludedMember`, `TestExcludedMemberYieldsToLaterOverride` | Both fail, the first by a message storm. It passes if only the excluded replica is kept |
| leads-2 | The wall clock in `Incarnation.GetNext`, with the check of the clock's lead | `TestOverrideThatNoNodeFollowedIsUnlockedOnlyAfterItsRepetition` | **Passed**, and the simulation chooses its own epochs. New `TestLaterIncarnationIsHigherThanOneThatItDoesNotKnow` fails |
| known-5 | The time in the override's entry | `TestCrashAfterOverrideKeepsItsTime` | Fails |
| stores-1 | The cluster ID of a log | `TestLogOfAnotherClusterIsDiscarded` | Fails |
| record-4 | The acceptance of an equal epoch | `TestEmptyMemberAcceptsAnOverrideThatHasAlreadyFinished` | Fails |
| raft-2 | The report of lagging members | `TestLeaderReportsFollowerThatAcknowledgesNothing` | Fails |
| raft-4 | The member list from the log | `TestTotalCrashDuringAdditionKeepsNewMember` | Fails |
| raft-4 | The sync of a membership commit | The same, and `TestGuaranteesHoldUnderFaults` | **Passed**: the next request stored the commit index. New `TestCommitOfAMembershipChangeSurvivesATotalCrash` fails |
| raft-6 | `hasLostOwnConfiguration` | `TestSoleVoterThatContinuedAloneIsReplaced` | Fails |
| raft-6 | The wait of `contactTicks` | `TestDiskOfFormerSoleVoterElectsNoLeader` | Fails |
| raft-6 | A sole voter's poll of every member | Those two | **Passed.** New `TestDiskFromBeforeARaisedReplicaCountElectsNoLeader` fails |
| raft-6 | The order of announcements | Those two | **Passed.** New `TestTermOfADivergedSoleVoterHidesNoLeader` fails |
| raft-6, history-5 | The fleet lease | `TestDiskImageOfTheOnlyCoordinatorAcknowledgesNoWriteAfterAGrowth` | Fails |
| history-5 | The unlock's quorum and wait | `TestRestoreIsNotUnlockedWhileTheOldClusterHasTheNodes` | Fails |
| operator-1 and the other bugs of trials | The new authority of a trial | Both tests in deployment/trial_test.go | Both fail |
| moves-1 | Notices only on a command | `TestNodesFollowAMoveOfAllCoordinators` | Fails |
| known-new1, -13, -23 | The feature version in an override | `TestOverrideDuringAnUpgradeLocksAccessAndRequiresReconciliation` | Fails from all four releases |
| runbook-5 | Naming the admin of an interrupted lock | `TestRepeatedOverrideLocksOutTheOtherAdmins` | Fails |
| known-12 | The authority's signature | `TestRevokedAdminCannotOverrideACoordinatorThatLacksTheRevocation` | Fails |
| operator-8, known-12 | The flush of locks and revocations | `TestUnlockAndRevocationSurviveACrash` | Fails |
| accounts-2 | Dating the state by the start of the read | `TestPausedReplicaIsStaleUntilItsNextQuorumRead` | Fails |
| reports-51 | The dump from the view | `TestClusterSnapshotIsTheStateOfOneInstant` | Fails, 3 of 3 |
| reports-51 | The proof of step 3 | `TestStalledSnapshotEndsItsPauseAndFails` | Fails, 3 of 3 |
| operator-9, known-a, tools-6 | The restoring filter | `TestFirstFilterOfAnIncarnationRestoresTheTrash` | Fails |
| operator-9 | The restoration of listed pieces | `TestReconcileRestoresRecentPiecesFromTheTrash` | Fails |
| known-27 | Only a listing admits a node to collection | `TestVersion1NodesFollowARestore` | Fails |
| operator-3 | The evidence of a read, and the unlisted nodes | `TestPiecesThatWereMarkedUnreadCountAgainWhenTheirNodesReturn` | Fails |
| operator-3 | Counting offline nodes | `TestUnrecoverableUnfinishedUploadIsNamedAndAborted` | Fails |
| operator-3 | Counting disqualified nodes | `TestLostSlotRemainsWhileItsHolderMayStillProveIt` | Fails |
| production-3 | The announced outages in the hazard check | `TestMassActionsNeedConfirmation` | Fails |
| known-33 | The fleet revision | `TestConcurrentChangesNeedTheConfirmationOfSequentialOnes` | Fails |
| stragglers-1 | The conditions of `isRepaired` | `TestRepairKeepsTheStragglerOfASegmentThatNeedsIt` | All three cases fail |
| preemptions-2 | Keeping the pieces of unrecoverable segments | The three `TestMemoryPressureKeepsTheWrites…` and the spool's tests | **Passed**: a working spool drops nothing. New `TestFullSpoolKeepsThePendingPiecesOfUnrecoverableSegments` fails, 3 of 3 |
| known-28 | The second attempt before the flag | `TestOneInconsistentResultDoesNotEndTheRepairOfASegment` | **Passed**, since a flagged segment is salvaged. `TestInconsistentResultsBackOffUntilARebuildClearsTheFlag` fails |
| known-28 | That salvage | The latter, and `TestSegmentWithAStoredInconsistentFlagIsRepaired` | Both fail |
| spread-6 | The region's survival in exits | `TestExitKeepsAPartlyFilledSegmentIndependentOfItsLargestRegion` | Fails |
| holders-5 | A count that is independent of the order | `TestUploadsAndRepairsInRandomFleets` | **Passed**, seed 559 too. New `TestCommitCountsThePiecesOfAnUploadInAnyOrder` fails |
| placement-6 | The refusal of a move that makes a failure fatal | All of `placement`, `ranking` and `metadata` | **Passed.** New `TestMoveThatLowersTheDeficitMustKeep29VettedPieces` fails |
| node-1 | The inventory | `TestIncompleteCopyIsRefusedUntilItsLossIsAccepted` | Fails |
| node-1 | Its tombstones | `TestNoCrashMakesTheInventoryFalse` | Fails |
| known-42 | The counter at a stop | `TestStopMakesRecentCopyOutdated` | Fails |
| known-42 | The wait for the first heartbeat | `TestNodeConfirmsNoPieceBeforeItsStoreIsAccepted` | Fails |
| known-42 | The comparison | `TestRecentCopyReportsItsMissingPieceAfterUnreportedStop` | Fails |
| first-receipt | The manifest before the first piece | `TestNewNodeConfirmsNoPieceBeforeItsManifestIsDurable` | Fails, 3 of 3 |
| inventory-1 | The generation of a waiting report | `TestWaitingScrubReportDoesNotMarkAPieceThatRepairHasStoredAgain` | Fails |
| fleet-2, verdicts-1, closure-1 | The sample's verdict | `TestOnlyTheSampleDecidesTheVerdictOfALargeNode` | Fails |
| proxies-1 | The wait for the apply deadline | `TestRefusedBucketChangeCannotTakeEffectLater` | Fails |
| history-2 | The object of the parts' read | `AttributesDescribeOneVersion` in `TestGateway` | Fails, 3 of 3 |
| history-2 | The repetition of a self-copy | `SelfCopySurvivesAnOverwrite` | Fails |
| permits-1 | The date in the update | `SelfCopyChecksTheDateAtomically` | Fails, 3 of 3 |
| requests-1 | The check for a closing alert | `ClosingAlertAbandonsAWrite` | Fails |
| reports-54 | The admission of later reads | `RateLimitSlowsAdmittedRequests` | Fails |
| requests-2, reports-52, tally-3 | The dates of the start and of an update | `SyncDetectsAChangeDuringAPut`, `MultipartObjectHasInitiationDate`, `SelfCopyWithAChecksumChangesTheDate` | All fail |
| parsing-1 | The bounds of a multipart overwrite and of a deletion | `MultipartDateFollowsTheReplacedOne`, `DateDiffersFromThatOfADeletedVersion` | Both fail |
| parsing-1 | The bound of a put | `DateOfASlowPutShowsTheOverwrite` | **Passed**: a new bucket bounds the date too. It now waits for that bound, and fails |
| witness-1 | The comparison of the listed parts | `CompletionCombinesTheListedParts` in `TestReplacement` | Fails, by the error code |
| witness-2 | Retained versions | `DownloadFinishesItsVersion` | Fails |

Every test of a race failed. The gaps were mostly elsewhere: a fix with several parts, or a later mechanism, protected the test's scenario twice.

**A failed attempt.** With a spool that was full from the start, the new test of preemptions-2 failed with the fix too. The worker had dropped the pieces of
three segments during the set-up, while they were recoverable. The spool now fills afterwards.

## Not reached

- Losses and wrong answers: status-2, leases-4, tools-8 and leads-6 (confirmations), spread-7, subnets-1, flaky-6, the first three faults of inventory-1,
  the last two fixes of history-5, the second fix of operator-8, and the client and command bugs with tests on processes (client-2, datapath-5).
- The seeds that [random fleets](bugs/placement-random-fleets.md) records. They predate the survival model, so they should be taken for ordinary seeds.
- The fix of handbook-3 was deleted with the support of its release, and so was its assertion.
- Bugs of availability, speed or pay, and those whose tests use neither seeds nor timing, were not selected.

## Tests that no longer exist

56 of those files named a deleted test. 35 say that their mechanism was replaced. The others do not:

- dials-1, -2 and -3, drills-4, hosts-1, ledger-8, notices-2, operator-1, procedures-1, -3 and -7, recoveries-3, restore-5, rollouts-2, status-4,
  trial-marker-write-was-not-retried and verdicts-1-old-gateway-follows-unrecognized-trial. The [declared restore](declared-restore.md) replaced their mechanisms and lists its tests.
- spread-1, -2 and -5 name `TestLaterSelectionsWeakenNoUploadInUnevenFleets` or `TestCountsMatchTheOccupancy`, which the [survival model](survival-model.md) removed.
- status-3 named a renamed test, and is corrected.
