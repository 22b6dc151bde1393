# followup-9: a restore skipped the points that a fast clock had dated

**Found by** a model testing the product.

**Effect.** After the backup host's clock was corrected, the restore silently selected a point from before the error.

**Cause.** Without `--until`, the present was its limit.

**Fix.** No time takes part in selecting the newest point, and the coordinators date the points.

**Test.** `TestWrongClockHidesNoRestorePoint` and `TestRestoreListAndPruneAgreeOnTheNewestPointOfTheNewestHistory`.
