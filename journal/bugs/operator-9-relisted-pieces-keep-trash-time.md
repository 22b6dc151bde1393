# operator-9: nodes purged the pieces of a recent backup by a trash time from before a restore

**Found by** a model that tested the operator's procedures.

**How it showed.** Objects were deleted and trashed, revived by a restore, backed up, and deleted again while collection was paused. The
first filter afterwards purged all 420 pieces, although the backup was 16 s old and the retention 60 s.

**Cause.** Only a filter that contains a piece takes it out of the trash, and none was sent while the piece was listed.

**Fix.** The low 20 bits of a filter's time, in nanoseconds, are those of its incarnation. A node states the time of its last filter in every
fetch. If that is of another incarnation, it first gets a filter that contains everything. It restores its whole trash, and the real filter starts a full retention.
This covers overrides and their hour of skipped time, pieces that repair moved, and nodes that miss the first cycles. A piece that a later
reconciliation may adopt leaves the trash when the node lists it.

**Rejected.** The first design kept the history ID in the node's trash file. It changes a format, and protects only the nodes whose owners
upgrade. Counting the retention from the restore fails if collection stays paused for longer. Comparing with the time of the incarnation's
first pass was built and replaced: after an override, a restore of an older backup starts below the nodes' last filters.

**Cost.** After a restore or an override, trash stays for up to one more retention. That also happens once after the upgrade of a cluster
that was ever restored, on the nodes that have had no filter since or have restarted. A node of 7556186 does not restore what it lists.

**Tests.** `TestFirstFilterOfAnIncarnationRestoresTheTrash` and `TestListingRestartsTheRetention`.
`TestReconcileRestoresRecentPiecesFromTheTrash` covers the listing on separate processes.
