# known-53: a node on a disk that another program has filled frees nothing

The journal recorded it, and a model reproduced it on a full tmpfs: a log with 90% garbage kept its size.

**Cause.** Compaction could only copy a record or truncate a log, and the last record was live and did not fit.

**Fix.** As its last resort, compaction punches holes over the garbage and then copies. It first removes the index file and waits
for readers, as before a truncation. Copies are followed by no preallocated zeros.

**What remains.** A file system without holes, or one that cannot create an empty log, still needs a log that ends in garbage or
some free space. An unindexed log that cannot be opened still prevents the start, which protects confirmed pieces.

**Test.** `TestFullDiskFreesLogThatEndsWithLiveRecord`, with a power loss at each operation.

**Cost.** A put that follows a copy may have to extend the file; not measured.

## Failed syncs at the start

The store then took no piece until a restart, because its index may name records that are not on the disk.

**Fix.** The node probes the disk, and opens the store again once a write succeeds. The delay before the first probe doubles with each such start, up to a day.
Repeating only the sync was rejected: the kernel reports a failed page once, so the logs must be scanned again.

**Test.** `TestNodeTakesPiecesOnceTheDiskThatFailedItsStartRecovers`.

**Cost.** Reads stop for the duration of a start.
