# limits-5: a leadership transfer briefly raised `zone_loss_not_survived`

**Found by** a model that tested the product with zones 20 ms apart, and saw the alert five times without a fault.

**Cause.** A new leader listed all but the fastest quorum as lagging until its other followers had answered.

**Fix.** For its first 0.3 s it repeats the previous leader's list, if that is under 1.5 s old. Promotions and transfers still use only its own progress.

**Test.** `TestLeadershipTransfersMakeNoGroupDependOnAZone`, in the simulation. It was not repeated on separate processes.
