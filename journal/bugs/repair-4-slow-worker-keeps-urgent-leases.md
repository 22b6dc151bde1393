# repair-4: a worker with a degraded link kept its urgent leases while a healthy one was idle

**Found by** a model that tested the product. With one of two workers limited to 10 Mbit/s, up to 615 of 700 segments stayed at health 33, and six more
failures destroyed up to 20 objects.

**Cause.** A worker renewed its leases without progress until the commit deadline of 10 minutes, and no other worker could have them. Fitness
counted only jobs that had ended.

**Fix.** A shard keeps a *lease age* for each leased segment: the time since it was leased or last gained a piece. It runs at full speed while the
segment is urgent, at a sixth while it is injured, and not at all otherwise. A worker takes over another's segments from an age of 10 s, and of four
times the mean duration of its own jobs. The previous holder stops reading, and counts the segment as a failed job, so a slow worker is suspended.

| Risk | Bound |
|---|---|
| Work repeats when all links are slow | Every busy worker's own jobs are slow too, so none takes over. An idle one takes one batch, and more only after that was fast. Each takeover doubles the time until the segment's next. |
| The bandwidth limit looks like a slow worker | A lease does not age for 16 times its transfer time at the limit. Takeovers use the same byte leases as other work. |
| Two workers write one segment | Each slot change is conditional on its holder and generation, as after an expired lease. |

**Not built.** Comparing the workers' rates fails here, because the healthy worker is idle and has none. A fixed timeout repeats every job on slow
links. Letting both workers finish doubles the load on links that may be the cause.

**Tests.** `TestFastWorkerTakesOverUrgentRepairsFromASlowOne` fails without the fix. `queue/takeover_test.go` and
`TestWorkerTakesOverOnlyWhatItWouldFinishMuchSooner` cover the bounds. In the original scenario no segment waited and none was lost.

**Cost.** The reads of a job that is taken over are repeated. A queue entry has 16 bytes more. The repair protocol has new fields; a worker
of an earlier release loses segments in the same way, but takes over none.
