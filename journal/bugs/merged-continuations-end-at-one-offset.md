# A merged copy restored an old point if two continuations ended at one offset

**Found by** the model test of the archive, with a fresh seed. After reverts of the backup's host, the restore warned of damage and took a point 18 s old, although the newest was whole. It was not reproduced on separate processes.

**Cause.** Two files of changes ended where the next began, and the modification time chose between them. A copy can change that time.

**Fix.** Another file that ends there is preferred if the next file's first frame names its last frame.

**Cost.** Each listing of such a directory reads that file.

**Test.** `TestMergedContinuationsThatEndAtOneOffsetAreToldApart`.
