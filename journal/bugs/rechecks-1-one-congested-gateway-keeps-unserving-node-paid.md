# rechecks-1: a node that serves no gateway stays paid while one of two is congested (partly fixed)

A model that tested the fix of [fleet-7](fleet-7-congested-witnesses-make-honest-node-unpaid.md) found this regression. Four of four such nodes
stayed paid.

**Cause.** A timeout at a congested witness offset one at another witness, in case that one shared the link and had too few reads to notice.
Two witnesses alternate, so the count never rose.

**Fix.** The offset is removed. The run of fleet-7 on real links had passed without it.

**Test.** `TestTimeoutsAtACongestedWitnessDoNotOffsetThoseAtAnother`.

**Cost.** An honest node is unpaid if, during one verdict, it times out in 14 intervals for a witness that does not notice its full link.

**Open.** The pay ends late, because the other gateway must time out in 14 intervals after the verdict. Four real nodes were unpaid after 90
intervals of 4 s, instead of 29. In the simulation with default timers it takes 13 minutes instead of 3. There was no time for a second attempt.
`TestOneCongestedGatewayDoesNotDelayTheEndOfPay` is expected to fail.
