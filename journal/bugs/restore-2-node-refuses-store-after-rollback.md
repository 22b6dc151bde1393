# restore-2: a node refuses its complete store after a rollback and a second upgrade

A model that tested the fix of node-1 found this regression.

**Cause.** 7556186 and a299222 remove a compacted log without a tombstone, and can leave the saved inventory unchanged.

**Fix.** Both releases rewrite `status.json` at every start and drop unknown fields. That file has `maintains_inventory`. If it
exists without the field, the node ignores the inventory, and sets the field again only once a new inventory is durable.

The log list also left the manifest, of which 7556186 reads only 64 KiB: see [restore-3](restore-3-truncated-copy-runs.md).

**Rejected by argument.** A marker with a temporary file's name, which both releases delete: an incomplete copy can lack it too.
For the same reason a missing `status.json` does not disable the check.

**Tests.** `TestStoreThatAnEarlierReleaseCompactedIsAccepted`, `TestManifestSizeIsIndependentOfTheLogCount`.

**Cost.** The first start after an earlier release checks only for index files without logs. If that release's `status.json` is
deleted or damaged before the upgrade, the node may need `adopt`.
