# Three leads of rebuild-1 to rebuild-5: slow or waiting work stopped repair

A model found them by reading. Each test failed before its fix, in virtual time. None was run on separate processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A segment whose reads take over 10 minutes was read again and again | The timeout of a job ran from its start | It restarts with each read that ends | `TestSlowReadsOfASegmentOutlastTheCommitWindow` |
| A saturated worker leased only urgent work while small segments waited for targets | They counted as its backlog | They do not while none of their pieces has a target | `TestWorkerLeasesWhileSmallSegmentsWaitForTargets` |
| A full holder that became healthy shortened no retry delay | Only reachable and selectable nodes counted | Healthy ones do too | `TestFullHolderThatBecomesHealthyHasReturned` |

**Not changed.** After all nodes had been frozen for 3 s, the transfers that *ended* in the next 10 s were 1.14 times the bandwidth limit. The lead blamed calls that
wait for the link's window after their byte lease. Leasing those again gave 1.13, so it was not kept: the others had been sent within the limit, and only their answers came late.
