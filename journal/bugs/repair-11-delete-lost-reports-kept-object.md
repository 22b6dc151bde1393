# repair-11: `delete-lost` printed "Deleted" for an object that an overwrite had replaced

**Found by** a model that read the code. The new object was kept, so only the answer was wrong.

**Cause.** The shard's leader treated a changed version like an absent object, which a retry of a successful deletion finds.

**Fix.** A changed version is refused as not lost, before the deletion and by its outcome.

**Test.** `TestDeletionOfALostObjectReportsAConcurrentOverwrite` fails without the first check. **Cost:** none.
