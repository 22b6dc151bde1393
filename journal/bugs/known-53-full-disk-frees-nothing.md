# known-53: a node on a disk that another program has filled frees nothing

The journal recorded it, and a model reproduced it on a full tmpfs: a log with 90% garbage kept its size.

**Cause.** Compaction could only copy a record or truncate a log, and the last record was live and did not fit.

**Fix.** As its last resort, compaction punches holes over the garbage and then copies. It first removes the index file and waits
for readers, as before a truncation. Copies are followed by no preallocated zeros.

**What remains.** A file system without holes, or one that cannot create an empty log, still needs a log that ends in garbage or
some free space. An unindexed log that cannot be opened still prevents the start, and failed syncs at the start still need a
restart. Both protect confirmed pieces, and the manual states them.

**Test.** `TestFullDiskFreesLogThatEndsWithLiveRecord`, with a power loss at each operation.

**Cost.** A put that follows a copy may have to extend the file; not measured.
