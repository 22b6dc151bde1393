# followup-8: with a truncated dump the backup was current, and nothing restored

**Found by** a model testing the product.

**Effect.** The status showed a point of 1 s ago for up to 7 days.

**Cause.** Only a restore read more than a dump's name.

**Fix.** A dump is selected only with its end record and its start frame. The backup also verifies the checksums of what the newest point needs, in a tenth of its time, and dumps the affected groups again. Damage in place goes unnoticed until that pass reaches it.

**Test.** `TestTruncatedDumpIsNeitherListedNorContinued`, `TestFindDamageNamesTheDumpsThatDependOnAFlippedBit` and `TestContinuousBackupOutlastsFaults/FlippedBit`.
