# repair-4: a worker with a degraded link kept its urgent leases while a healthy one was idle

**Found by** a model that tested the product. With one of two workers limited to 10 Mbit/s, up to 615 of 700 segments stayed at health 33, and six more
failures destroyed up to 20 objects.

**Cause.** A worker renewed its leases without progress until the commit deadline of 10 minutes, and no other worker could have them. Fitness
counted only jobs that had ended.

**Fix.** A shard keeps a *lease age* for each leased segment: the time since it was leased or last gained a piece. It runs at full speed while the
segment is urgent, at a sixth while it is injured, and not at all otherwise. From an age of 10 s, and of four times the mean duration of its own
jobs, another worker starts a *trial* of the same segment. If it stores a piece, it gets the lease. The previous holder then stops reading, and counts a
failed job, so a slow worker is suspended. Otherwise the trial ends, and the holder has lost nothing.

| Risk | Bound |
|---|---|
| Work repeats when all links are slow | A busy worker's own jobs are slow too, so it starts no trial. An idle one tries one batch, and more only after that was fast. A segment's trials last 5 s, 10 s, 20 s and so on, and take a quarter of the time. |
| The bandwidth limit looks like a slow worker | While its worker waits for the limit, a lease does not age for 16 times its transfer time at the limit. Takeovers use the same byte leases as other work. |
| Two workers write one segment | Each slot change is conditional on its holder and generation, as after an expired lease. |

**Failed attempt.** The first version moved the lease at once, and doubled the time until the next takeover. With four workers behind one link of
30 Mbit/s, two urgent segments of 64 MiB were unrepaired after 240 s, against 88 s at 7556186. Each idle worker discarded the progress of the last.

The second version exempted every lease under a limit. At 10 MB/s, an urgent segment of 24 MiB then stayed with the slow worker for over a minute, although
the limit was unused. Each renewal therefore states whether a transfer waits for it; `TestFastWorkerTakesOverUnderAnUnusedBandwidthLimit` fails without that.

**Not built.** Comparing the workers' rates fails here, because the healthy worker is idle and has none. A fixed timeout repeats every job on slow links.

**Tests.** `TestFastWorkerTakesOverUrgentRepairsFromASlowOne` fails without the fix. `queue/takeover_test.go` and
`TestWorkerTakesOverOnlyWhatItWouldFinishMuchSooner` cover the bounds. In the original scenario no segment waited and none was lost.

**Cost.** Trials use bandwidth while workers are idle. A queue entry has 16 bytes more. The repair protocol has new fields; a worker of an earlier
release loses segments in the same way, but takes over none. `storm --nodes 140` on a loaded machine:

| Storm | 7556186 | After |
|---|---|---|
| 2 workers, a limit of 4 MB/s: segments a second | 68.1, 68.4 | 67.7 |
| 4 workers, `--links slow`, 24 urgent segments of 32 MiB: seconds to safe | 16.9, 17.3 | 17.4 |
| The same with `--client-link 30` and 2 segments of 64 MiB: seconds to safe; link bytes over useful bytes | 88; 1.79 | 108; 2.10 |
