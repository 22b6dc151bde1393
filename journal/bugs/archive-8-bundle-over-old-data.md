# archive-8: a restored bundle over the old directory started with the old metadata

**Found by** a model testing the product.

**Effect.** The unlock reported success, and nothing was restored.

**Cause.** A database follows the manifest with the highest number, which is the old one.

**Fix.** A restored directory names its cluster ID in `RESTORED`, and does not start with a replica or a log of another. An unlock without a lock says that nothing has changed.

**Test.** `TestRestoredFilesAmongThoseOfTheOldClusterAreRefused`.
