# leases-4: an announced outage hid the hazard of later changes

**Found by** a model that tested the fix of [production-3](production-3-maintenance-check-ignores-earlier-outages.md), which caused it. With every node in
maintenance, a change that took all segments to health 1 needed no `--yes`.

**Cause.** The check counts segments that become worse, and assumed the announced outages in both states.

**Fix.** A segment counts if the change makes it worse with those outages or without them.

**Test.** `TestMassActionsNeedConfirmation` fails without the fix. **Cost:** during an announcement, the scan assesses each segment twice.
