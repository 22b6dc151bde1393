# rechecks-1: a node that serves no gateway stays paid while one of two is congested

A model that tested the fix of [fleet-7](fleet-7-congested-witnesses-make-honest-node-unpaid.md) found this regression. Four of four such nodes
stayed paid.

**Cause.** A timeout at a congested witness offset one at another witness, in case that one shared the link and had too few reads to notice.
Two witnesses alternate, so the count never rose.

**Fix.** The offset is removed. The run of fleet-7 on real links had passed without it.

**Test.** `TestTimeoutsAtACongestedReporterDoNotOffsetThoseAtAnother`.

**Cost.** An honest node is unpaid if, during one verdict, it times out in 14 intervals for a witness that does not notice its full link.

**Second fix.** The pay ended late, because the other gateway must time out in 14 intervals after the verdict. Four real nodes were unpaid after 90
intervals of 4 s, instead of 29. In the simulation with default timers it takes 13 minutes instead of 3.
Pay is now [deferred](../deferred-pay.md) from the verdict on, whatever its cause. `TestOneCongestedGatewayDoesNotDelayTheEndOfPay` is the test.

**Failed attempts.** Each rule below was simulated against that cheater, and against 420 honest nodes with the stalls of fleet-7's test for
2 hours. There, one or two of the four congested witnesses did not notice their full link. Every rule that met the test's 6 minutes, or came
near it, cost more honest nodes their pay. That is worse than 10 more minutes of a cheater's pay, so none was kept.

| Rule | The cheater is unpaid after | Honest nodes unpaid, with one such witness | With two |
|---|---|---|---|
| The present one | 790 s | 0 | 1 |
| 1. Timeouts at an uncongested witness also count before the verdict | 630 s | 138 | 223 |
| 2. After one of those, all timeouts count until a large read is served | 600 s | 0 | 1 |
| 3. Each of those counts four times | 510 s | 7 | 10 |
| Rules 1 and 2 | 220 s | 4 | 10 |
