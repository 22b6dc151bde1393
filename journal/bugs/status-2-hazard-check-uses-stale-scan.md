# status-2: a hazardous change needed no confirmation if the segments were newer than the last scan

**Found by** a model that tested the product, and by intermittent failures of `TestMassActionsNeedConfirmation`.

**Cause.** The check took the last scans' histograms as proof. They lack later uploads, outages and commands.

**Fix.** Every change that can lower health is assessed on a current snapshot of each shard, after its leader has caught up with the control group.

**Test.** `TestHazardCheckSeesSegmentsThatNoScanHas` fails without the fix.

**Cost.** Suspending even one node scans all metadata, unless the command has `--yes`, which limits the scan to 3 s.
