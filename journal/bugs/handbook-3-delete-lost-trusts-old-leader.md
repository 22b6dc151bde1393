# handbook-3: during an upgrade, `delete-lost` deleted readable objects

**Found by** a model that tested the product. 13 of 40 nodes were retired and returned. With two of three coordinators upgraded from 7556186,
the new command deleted 9 of 20 readable objects.

**Cause.** The shard's leader decides, and an old one ignores the command's evidence.

**Fix.** `delete-lost` and `lost-uploads --abort` require feature version 3, at which no old coordinator runs. There was no failed attempt.

**Cost.** Lost objects cannot be removed by an admin until the upgrade ends.

**Test.** `TestRollingUpgradeAndRenewalCauseNoClientError` expected both refusals before the upgrade of each coordinator.
That assertion was removed with the support of rolling upgrades from 7556186.
