# Intermittent tests at 7556186

A model ran the tests repeatedly on a loaded machine, and found these errors in the tests themselves. Those in the product are in [bugs/](bugs).

| Test | Cause | Change |
|---|---|---|
| `TestSlowSnapshotOutlastsTheStallTimeout` | Its heartbeats were queued and never sent | It flushes them |
| `TestRecordIsReloadedAfterPiecesMove` | It assumed the first 80 nodes as holders, but an upload replaces a straggler | It moves the pieces to whichever nodes hold none |
| `TestEachConcurrentCallGetsItsOwnReply` | Its burst outlasted a real-time stall timeout on slow cores | The same burst runs in virtual time |
| `FuzzApply` | It applied settings that no leader proposes | It makes the proposer's check |
| `FuzzRecovery` | It rejected the intended error for a newer format | It accepts that error |
| `TestClientThatStopsReadingLeavesMemoryForOthers` | At the lowest memory limit, its 896 stalled requests filled the request memory of the subnet, which the second client shares. It failed in about 6% of runs under the race detector | It stalls 640, and waits until each has a result. Under the race detector it passed 50 of 50 runs, and failed 50 of 50 without the limit on one connection's responses |

One more arose from a fix. The lab resolved a connection that had its own dialer to a refusing address while its target was down, because
only Raft's single-use connections had one. The fix of client-6 gave routers a dialer. A coordinator that started before the control leader
could then never call it, and `TestPromisesHoldUnderAShortFaultSchedule` failed its liveness check. The lab resolves such a connection again
after each failed attempt (`TestRefusedConnectionRecoversOnceItsTargetListens`).

That run also showed a cost of accounts-2 and history-5. A coordinator whose Raft connections work, but whose calls to the control leader do
not, refuses all requests. It kept leading its shards until the fix of [procedures-4](bugs/procedures-4-moved-coordinator-leads-and-refuses.md).

`FuzzParsePieceChallenge` failed once under the race detector: a fixture called `Context` in its server's goroutine, which races with
`testing.F.Fuzz`. The server fixtures call it before that goroutine starts.

## A lifecycle rule between the backup and the restore

`TestMembershipChangesAndARestoreLoseNothing` once reconciled one unrecoverable segment, with 8 pieces. The backup's dump identified it as a noncurrent version under
the workload's lifecycle rule, with a compliance retention that ended 0.7 s after the backup. The rule deleted it, and the nodes purged its pieces after the test's
`gc.trash_retention` of 2 s, 20 s before the restore. The manual states that result for a backup that is older than the retention, and the alert `backup_overdue` was raised.
The test assumes that nothing is deleted after the backup, which held until it gained a lifecycle rule. It now pauses the rules once the faults have ended, and the check is unchanged.
The same applies to the override scenarios.

## Open-loop traffic during the rolling upgrade

`TestRollingUpgradeAndRenewalCauseNoClientError` failed when other clusters shared its cores. Its requests arrived at fixed rates that need about one core, most of it for 20 listings a
second through the previous release's gateway. With less, the backlog grew until the gateway answered `SlowDown` or a request reached its 30 s. That is the specified result of an
overload, and the gateway is released code, so the test was wrong: its result depended on the machine's speed.

| Traffic | Result |
|---|---|
| No limit | Failed with four clusters on three cores, and on one core with two busy loops |
| At most 2 listings in progress | Failed with the four clusters, by the reads and writes |
| Also at most 32 reads and writes | Passed twice on one core that it shared with two busy loops. The slowest request took 3.3 s |

The rates are the same, and any failed request still fails the test. A limit takes effect only once the requests have slowed to 100 and 430 ms. Each step now also requires 20 finished listings.

## A limit that came from one observation

`TestSegmentThatBecomesUrgentExemptsNoOtherOfItsBatchFromTheBackgroundRate` failed in CI with 5,044 reads in a second, against a limit of 5,000, and here in 1 of 48 runs. Virtual time does not fix the order of
goroutines, so the worker's share of the rate varies from 0.020 to 0.037 cores, and the latter admits 5,250 reads. The worker kept to its rate, and the test was wrong. Its limit now follows from the
rate that the scheduler has granted: about 4,000 to 6,600 reads. It passed 360 times. With the batch exempt, 23,000 to 43,000 pieces are read.

Repeating every package with virtual time on an overloaded machine found three more such tests.

| Test | Cause | Change |
|---|---|---|
| `TestReplicaWithoutALeaderReportsTheUsageOfItsLastLeader` | It asked a checker that had not started | It waits for the first scans |
| `TestOutdatedScanRestartsAfterEachPartOfALossWithinTheSettlingDuration` | The time for which it held an observer counted as the scan's work, so the scan paused if the real processors were saturated | A scan's work is counted from its first row |
| `TestSuspendedWorkerKeepsNoLeaseAndReadsNothing`, 2 of 160 runs | A canceled read counts as a whole piece, and only sometimes misses the last report. The bytes that the nodes send are no better: they finish a response | It requires that the segment is not rebuilt. That passed 300 times, and fails if the job continues |

Two more failed in a whole run beside other work.

| Test | Cause | Change |
|---|---|---|
| `TestReadsNeedExactly29GoodPieces` | Customers were refused for lack of the fleet lease. By the code, `dev up` had returned while up to an eighth of the nodes did not count for it, and the test killed the first 51 of 80 within 5 s | `dev up` waits for all, which took up to 2 s more. The race was not reproduced on purpose |
| `TestGateway/SaturatedGatewayAnswersSlowDown` | Its last upload was refused, apparently behind the uploads whose connections it had just closed | It waits until the gateway has ended those, and still sends that upload once |

`TestSnapshotIncludesTheWritesThatTheLogDropsDuringItsTransfer` sent a third snapshot once, under the race detector beside three other clusters, and took 72 s instead of 7. A new term would explain that. The cause is not established, and the test is unchanged.

## The wall time of the suite

A model ran the real-process tests one by one, on 4 cores of a machine with a load average of 50 to 900.

| Finding | Change |
|---|---|
| A deployment test without a fleet uses about 1 s of CPU time in 15 s, but held one of the slots of 4 cores | Such tests have their own slots |
| Each upgrade test built its earlier release again, most of them while they held a slot | One build for each release |
| Three tests of overrides took 127 to 136 s, and now take 11 to 21 | [A bug of the command](bugs/override-waits-for-a-leader-without-a-quorum.md) |
| Eleven tests ran serially, before all others of their package | They are parallel |
| Under the race detector, five packages took 210 to 310 s each, mostly on one core | The simulator's tests are parallel, and three processes share the tests of the others |
| Two sites drew the same loopback addresses with a probability of 1 in 64,516, or about 0.5% for a whole run | A counter assigns them |

One failure was [a race in the node](bugs/first-receipt-precedes-the-manifest.md). Two came from the shared machine. Clusters with different temporary directories do not share
their port reservations, and one lost a port. In fault seed 31003, two nodes ended by a SIGKILL for which the schedule had no cause, as in [seed 7045](fault-testing.md#a-node-that-disappeared).
The sender was not identified.
