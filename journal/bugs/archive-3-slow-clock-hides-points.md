# archive-3: a slow clock made --until restore a later state

**Found by** a model testing the product.

**Effect.** A few points that were dated an hour early hid the correct points of that hour.

**Cause.** The search assumed that times ascend.

**Fix.** The coordinators date the points. Where times still contradict the order, each ascending run has a candidate, and the restore refuses to guess. See [the order of restore points](../continuous-backup.md#the-order-of-restore-points).

**Test.** `TestWrongClockHidesNoRestorePoint` and `TestTimeThatTwoStatesHaveIsRefused`.
