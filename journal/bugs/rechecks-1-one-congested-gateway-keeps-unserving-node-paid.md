# rechecks-1: a node that serves no gateway stays paid while one of two is congested (partly fixed)

A model that tested the fix of [fleet-7](fleet-7-congested-witnesses-make-honest-node-unpaid.md) found this regression. Four of four such nodes
stayed paid.

**Cause.** A timeout at a congested witness offset one at another witness, in case that one shared the link and had too few reads to notice.
Two witnesses alternate, so the count never rose.

**Fix.** The offset is removed. The run of fleet-7 on real links had passed without it.

**Test.** `TestTimeoutsAtACongestedWitnessDoNotOffsetThoseAtAnother`.

**Cost.** An honest node is unpaid if, during one verdict, it times out in 14 intervals for a witness that does not notice its full link.

**Open.** Four of four real nodes were still paid after 70 intervals. In the simulation, the pay ends after 79 intervals, or 13 minutes instead
of 3, because the other gateway must time out in 14 intervals after the verdict. That would explain the real run, but another cause is not
excluded. There was no time for a second attempt. `TestOneCongestedGatewayDoesNotDelayTheEndOfPay` is expected to fail.
