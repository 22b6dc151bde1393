# flaky-5: tests in virtual time crashed the race detector

**Found by** a model that repeated the tests with `-race` on few cores.

**How it showed.** The test process ended with `ThreadSanitizer: CHECK failed` or a segmentation violation: in 2 of 2 runs of the client's tests in
virtual time, and in 8 of 12 runs of the slow-target repair tests.

**Cause.** It was deduced from `runtime/time.go` of Go 1.26.8. An expired timer of a synctest bubble runs in the goroutine that sets or reads it, and
all timers of a bubble share one race detector context. Two processors can therefore use that context at once.

**Fix.** A test with such timers calls `testcheck.SerializeVirtualTimers`, which leaves it one processor under the race detector. The client's tests
then passed 21 of 21 runs.

**Cost.** None for the product. A test that calls it cannot be parallel.
