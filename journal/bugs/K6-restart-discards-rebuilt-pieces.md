# K6: a restart of a worker discarded its rebuilt pieces

**Found by** a model that reviewed [the delivery](../repair-delivery.md). On separate processes, a segment had a health of 33 and only stopped targets. Its worker was killed
6 s after the repair began, and six holders then failed. The object stayed unreadable at a health of 27, although the targets returned.

**Cause.** Pending pieces existed only in memory and in a file without a name. The manual both permitted restarts at any time and forbade them during urgent repair.

**Options.** An index in the spool was rejected twice, because its leases, orders and slots are stale after a restart. It would also miss the pieces in memory, and
systemd empties the spool's directory. Saving at SIGTERM misses crashes. But a piece needs no index: its content is fixed by its segment and number, and its path proves it.

**Fix.** The delivery copies pieces of urgent segments that have waited for a second to one file per segment, as many as the segment lacks to `repair.urgent_threshold`. The next process
asks the shards for the current records of those segments, which may be unrecoverable and so absent from the queue. It verifies the pieces, and delivers those whose slots have no healthy holder.
A file is removed after the final commit of its task. No replicated command changes. A shard leader of v0.4.0 returns no record, and the worker then discards the pieces as before.

**Test.** `TestRebuiltPiecesOutlastRestartsOfTheirWorker` was the expected failure. Two more cover spooled pieces, and damaged or obsolete files. The scenario above ends at a health of 52.
In a first version, five restarts grew 301 files to 1,831, because each process also rebuilt the pieces. A recovery now removes the duplicates (`TestRestartsAccumulateNoCheckpoints`).

**Cost.** Up to 80 MiB or 5,000 files a second of unsynced writes while urgent pieces wait, and about 30 MB outside the memory budget during a recovery.
A recovered piece can duplicate one that another repair rebuilds meanwhile.

**What remains.** A worker without a working disk has nowhere to keep pieces: `TestRebuiltPiecesOutlastARestartOfAWorkerWithAFullDisk` is the expected failure. A task whose pieces are
dropped for a full index or a failed spool also removes its checkpoints. A restart loses the pieces of the last 2 s, and the receipts without a commit, unless their pieces had a checkpoint
([resume-1](resume-1-restart-loses-uncommitted-pieces.md)).
