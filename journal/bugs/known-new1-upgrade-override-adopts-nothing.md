# known-new1: after an override during an upgrade, reconciliation adopted nothing

**Found by** a model that tested the documented limits.

**How it showed.** Two of three coordinators were upgraded from a299222 when an override lost some repairs. No piece was adopted, also after the
upgrade, and all 20 objects were unreadable although online nodes held 35 pieces of each.

**Cause.** The feature version rises only when every member supports it, and the excluded members never answer. So the override skipped every step
that version 1 lacks: the incarnation, the access lock and the correction of buckets.

**Fix.** An override ends the upgrade. It is refused until every remaining coordinator runs the command's release, which needs only a restart. It
then raises the feature version without the excluded members, before the first command of the new history. So there is one recovery procedure,
also during the upgrade from 7556186.

**Rejected.** Keeping the lock and the unlisted nodes outside the log at old versions would be a second implementation of each.

**Cost.** No rollback after such an override. Excluded coordinators need the new release before they rejoin.

**Tests.** `TestOverrideDuringAnUpgradeLocksAccessAndRequiresReconciliation`, from both releases, and `TestOverrideOfShardsAloneFinishesAnUpgrade`.
