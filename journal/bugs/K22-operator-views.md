# K22: three operator views were wrong for a short time

Models found them while they tested the product.

## An alert blamed a reader for a region that had just returned

**Cause.** A node counts as failing a reporter for 10 intervals, also once it serves again. After a short outage, a busy reporter thus failed on the whole region,
and an idle one, which had met few of its nodes, reached it. A scripted scenario shows this. The original runs were not repeated.

**Fix.** The alert needs four intervals in which the region both left the reporter unanswered and served a peer. An outage has at most its first and last.
Verdicts and the planning of challenges are unchanged.

**Test.** `TestOnlyAFaultOfItsRouteIsAttributedToAReporter`.

## `safe-to-stop` missed a fault of the last 3 s

**Cause.** It approved by its first report, and a leader needs up to 3 s to report a replica as lagging.

**Fix.** It approves only by a report that it requested at least 4 s after its start. **Cost:** an approval takes 4 s, and a refusal 7 instead of 3. The column of `coordinator list` is still one sample.

**Test.** `TestSafeToStopWaitsUntilAnEarlierFaultIsReported`.

## A segment that a write injured was missing from the histogram

**Cause.** The [tracker](../current-injuries.md) followed only the segments that a scan had found injured.

**Fix.** It also follows up to 4,096 segments in each shard that an upload or a lost piece leaves below the threshold. The former health of a damaged
segment is not kept, so it is subtracted from the lowest healthy column. The injured columns and the total are exact.

**Test.** `TestHistogramHasTheSegmentsThatWritesInjure`.

The limit of 4,096 bounded the work of a report. The sums are now updated with each write, so the limit is the capacity of the shard's repair queue
(`TestHistogramHasEveryInjuredUploadThatTheQueueCanHold`). That is at least 32,768 with up to 256 shards. It was not run on separate processes.

## Forecasts ignored the emergency limit

**Cause.** `at-risk` and `--dry-run` divided all bytes by `repair.bandwidth_limit`, so they could overstate the time to safety.

**Fix.** They apply the scheduler's rule to the forecast backlog. An emergency that only urgent segments cause is named, and not part of the times, because the forecast lacks their bytes.

**Test.** `TestForecastUsesTheEmergencyLimitWhereRepairWould`.
