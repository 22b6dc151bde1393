# inventory-1: comparisons can starve, and damage reports can include intact pieces

Models that read and tested the fix of [known-42](known-42-recent-copy-is-accepted.md) found four faults. Only the second showed on separate
processes. The others were shown in tests.

| Fault and cause | Fix | Test |
|---|---|---|
| 64 nodes that kept sending new seeds held all comparisons of a shard. | Refused nodes wait in a queue, and a new seed starts at its end. | `TestRepeatedComparisonsDoNotStarveAnotherNode` |
| Intact nodes warned that they lacked pieces. Those had been deleted between the scan and the node's next request. | The shard reads the records again when it returns the result. | `TestComparisonOmitsPiecesThatWereUnlistedAfterItsScan` |
| The last read before a report took a shortage of memory or descriptors for damage. | The node retries at its next step. [Other errors](datapath-10-unreadable-log-stops-scrub.md) still count. | `TestResourceShortageDoesNotConfirmDamage` |
| A report that waited for a running challenge marked a piece lost that repair had stored on that node again meanwhile. | A slot must have the same generation before and after the wait. | `TestWaitingScrubReportDoesNotMarkAPieceThatRepairHasStoredAgain` |

44 nodes ran for 4 minutes under uploads, deletes and 19 kills or pauses. Without the fix 8 of them warned, and none with it.

**Not a bug.** After a rolling upgrade from 7556186, only 8 of 16 missing pieces were marked lost at the end of a run of 5 minutes. The
nodes had backed off while the old coordinators lacked the call. In a longer run all 16 were marked 4 minutes after the upgrade.

**Limit.** [A report names no generation](backlog-5-delayed-damage-report.md). A piece that repair stores and commits between the node's last read and the coordinator's
first lookup is still marked lost, without a penalty, and repaired again.

**Cost.** A report reads its records twice. A comparison's capacity is reserved for up to 10 minutes until the next queued node asks again.
