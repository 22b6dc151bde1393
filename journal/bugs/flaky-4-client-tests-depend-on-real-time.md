# flaky-4: twelve client tests depended on the speed of the machine

**Found by** a model that read the tests. None failed in 28 runs with five test processes on two cores.

**How it showed.** `TestConcurrentDownloadsSucceedOverASlowLink` failed 10 of 10 runs when its process was paused for 0.3 s after every 0.1 s.
The other eleven were not seen to fail.

**Cause.** The tests were wrong. They bounded real durations, the tightest at 0.5 s including a TLS handshake. The expected failures of permits-2 and
permits-3 also need every topology poll to be answered within 2 s.

**Fix.** They run in virtual time over in-memory connections (`runInVirtualTime` in `client`), with the same workloads, limits and assertions. Each of
the eight regression tests fails when the code that it guards is disabled, and the four expected failures still show their symptoms.

**Failed attempt.** `TestUploadStopsReadingItsBodyDuringAnOutage` and `TestConcurrentUploadsSpillOneSegmentEachWhileTheirShardRefusesThem` stop
the virtual clock, because a timer waits for `upload.mutex`. They stay in real time, and bound only counts.

**Cost.** None for the product.

**Siblings.** The tests of the router and of call streams depended on timeouts of 1 and 2 s. They run in virtual time too, with the same assertions.
