# tools-8: a higher `repair.threshold` injured every segment without confirmation

**Found by** a model that tested the product. With all segments at health 63, a threshold of 75 was accepted with "0 become injured".

**Cause.** The hazard check counted only segments whose health falls, and compared both states with the new threshold.

**Fix.** Raising `repair.threshold` or `repair.background_threshold` causes a scan, and each state is judged by its own thresholds. A shorter grace or a
higher `repair.urgent_threshold` only makes the repair of injured segments start sooner, and needs no confirmation.

**Test.** `TestMassActionsNeedConfirmation` fails without the fix. **Cost:** that scan.
