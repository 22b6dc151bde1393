# archive-7: slow rounds stopped the renewal of dumps, and with it --max-size

**Found by** a model testing the product.

**Effect.** With syncs of 1 s, the archive had 136 MB for a limit of 32 MB.

**Cause.** A dump started only while no round was due.

**Fix.** The due dumps start between any two rounds. Growth also triggers pruning, and a small `--max-size` renews dumps earlier.

**Test.** `TestContinuousBackupOutlastsFaults/SlowRounds`.
