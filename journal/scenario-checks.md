# Faults of health, repair order and disks on both releases

**Decision.** A regression test counts once it has been seen to fail on a299222. These ran with that release's `nimbara` and
`nimbara-node`, under today's test harness and `nimbara-lab`. The harness was changed to bootstrap feature version 1, omit unknown settings,
create buckets through S3 and wait for 70 s. Each result is one run with local timers on a shared machine.

"Steps" means that a temporary test reproduced the fault, because the named test needs interfaces that a299222 lacks.

| Fault | Test | On a299222 |
|---|---|---|
| Nodes serve only audits | `TestNodesThatServeSelectivelyLoseHealthAndPay` | Steps: health 54 and no alert after 60 s, and the object that was read had 28 readable pieces |
| Such a node exits with 5 honest ones | `TestExitingNodeThatServesNothingDelaysNoOtherExit` | Steps: none exited in 70 s. Now 5 do in 1.5 s |
| Repair refills a wiped node | `TestWipedNodeIsDisqualifiedAlthoughRepairRefillsIt` | Fails: online and paid after 78 failures |
| A wiped node exits | `TestWipedNodeCannotExitAndIntactNodeCanReturn` | Fails: exited without a failure |
| A node's address is dead | `TestNodeWithADeadAddressCountsAsOffline` | Fails: suspended after 24 failures |
| An outage follows failed moves | `TestLowerRankEndsARetryDelay` | Fails when copied there. Steps: repaired 54 s after the outage was detected. Now repair is done when its last node is |
| An outage during large repairs | `TestUrgentSegmentOvertakesJobsThatFillTheMemory`, `TestRunningJobIsPromotedWhenItsSegmentBecomesUrgent` | Not checked |
| Paused nodes return | `TestReturningNodesCauseNoRepair` | Fails: 418 repairs of 200 segments |
| An exiting node is briefly offline | `TestExitCopiesItsPiecesAfterAShortOutageBesideTinyRegions` | Fails: 726 kB read within the grace |
| An empty mount point | `TestRunRefusesEmptyMountPoint` | Steps: it runs and is suspended. Now it refuses to start |
| Every write fails | `TestNodeWithUnwritableDiskServesReadsAndTellsItsOwner` | Steps: it offers 52 GB and shows no problem. Now it offers 0 and names the fault |
| A log cannot be opened | `TestScrubReportsUnopenableLogAndContinues` | Steps, in process, with `ENOENT`: the scrub stays there and reports nothing |
| `Bsize` is not `Frsize` | `TestAvailableBytesUseTheFragmentSize` | Steps: it reports 2,621 GB free of 10.2. Now 9.8 GB |
| A coordinator's block is corrupt | `TestCoordinatorStopsAtACorruptBlockAndAnotherLeads` | Fails: a panic in garbage collection instead of the message. The full disk was not checked |

For the failing writes and the block size, `strace -e inject` changed the results of a node process's system calls.

## Time until urgent work starts

140 node processes on `slow` links held 36 segments of 64 MiB. Two regions were dead, and a third was killed 4 s into their repair. Times
are from the moment when polling first showed one of its nodes offline, and come from temporary log lines in the worker.

| Run | First job promoted | First new urgent job issues its reads | Lowest health first rises, after the last node is offline | All segments safe |
|---|---|---|---|---|
| 1 | 52 ms | 0.44 s | 1.0 s | 68 s |
| 2 | 61 ms | 0.81 s | 16 s | 71 s |
| 3 | 20 ms | 0.85 s | 10 s | 68 s |

In run 2, the new jobs received their first range after 61 s, behind 28 promoted ones. Urgent jobs have since been
[ordered by health](repair-worker.md#the-order-of-urgent-jobs).
