# followup-21: a worker without file descriptors keeps a stalling node from being contained

A model that tested the product found it. The node stayed online with 32 pending challenges.

**Cause.** A timeout needs a second worker's confirmation, and the retries were left to one whose attempts were void.

**Fix.** A worker whose last attempt at a node was void is no alternative for that node, and the next retry goes to another worker.

**Test.** `TestWorkerThatCannotDialDoesNotPreventContainment`.

## No pending challenge at all

One later run of the script left the node with no attempt for 100 s.

**Cause.** Workers lease at the same period, so the one that leases just before the other gets nearly every due challenge. A void first attempt closes its challenge, and the next
one went to that worker again. This is from reading: the test below gives the same symptom, and the failed run recorded no leases.

**Fix.** After a void attempt, the node's next new challenge goes to another worker. That alone made the first test fail in 7 of 160 runs, so the retries now also avoid a
worker until it has made an attempt again.

**Test.** `TestWorkerThatCannotDialAndLeasesFirstDoesNotTakeEveryChallenge`.

## A worker in a restart loop

A model that tested the product found it (core-1). A worker that was killed every 10 s leased the retries and never reported them, so the node stayed online with 32 pending challenges.

**Fix.** A retry whose lease expires is a void attempt of its worker. Void attempts are forgotten after three retry periods. Otherwise a worker that had recovered never got another retry at a
node with 32 open challenges, and an honest node that only this worker reached stayed contained.

**Tests.** `TestWorkerInARestartLoopDoesNotPreventContainment` and `TestWorkerThatRecoversEndsTheContainmentOfANodeThatOnlyItReaches`.

**Remaining.** A control leader forgets the unconfirmed timeouts of its predecessor. In the package's harness, 20 failovers 10 s apart left the node uncontained in 12 of 30 trials, and at 30 s in none.
Beside a restarting worker, that was 30 of 30 at 10 s, and 28 at 40 s. No fix was tried. `TestFrequentFailoversDoNotPreventContainment` is expected to fail.
