# archive-6: `lost-uploads --abort` kept an upload whose pieces were purged

**Found by** a model testing the product.

**Effect.** After the restore of an old backup, the command said that the upload may still recover, and two critical alerts stayed for 7 days.

**Cause.** A lost slot of an online node is proven only by a failed read, and the command read nothing.

**Fix.** The shard returns a segment of each upload that reads could prove lost. The command reads those, and repeats its request with the results.

**Test.** `TestUploadWhosePiecesArePurgedIsAbortedAfterARestore`.
