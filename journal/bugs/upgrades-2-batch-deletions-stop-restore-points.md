# upgrades-2: one client's batch deletions stopped all restore points

**Found by** a model testing the product. Each request moved a row of 26 kB between two tables 1,000 times. No point was added, the archive grew by 4 GB, and a restore lost 45 s of another account's writes.

**Cause.** The change buffer dropped an entry with over 16 MiB of writes, and the backup then needed a dump without a further one.

**Fix.** An entry above 64 KiB keeps only its last write of each key, in the order of the keys, so it is equal on all replicas. One above 1 MiB is sent in fragments. A round with over 32 MiB is followed by the next at once.

**Measured,** once each. The finder's script lost no write, and the archive had 54 MB. With 1,000 distinct rows in each request, the changes were 80 MB/s. The buffer then overflowed once in 20 s, and the restore lost 1.9 s.

**What remains.** The cluster never waits for the backup, so changes that exceed its link or its disk stop the points. A backup of v0.4.0 takes no fragments.

**Test.** `TestEntryWithLargeChangesEndsNoChain`.
