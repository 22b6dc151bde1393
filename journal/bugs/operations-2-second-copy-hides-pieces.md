# operations-2: a second copy onto a directory that has run loses pieces

A model that tested the product found it. After a repeated `rsync -a`, the node lacked 45 of 124 pieces, and deleted an intact log.

**Cause.** The first copy had continued and indexed the last log. The second copy replaced the log and kept that index file, which recovery trusted.

**Fix.** An index file is stale if the manifest names its log as the last one, or if the log has an ID file or a tombstone. Recovery scans that log, and removes the file.
A comparison of sizes would not do: with pieces of one size, both versions of the log can be equally long. If both copies have started a log, the refusal names the remedy.

**Test.** `TestSecondCopyOverOneThatHasRunLosesNoPiece` stops the first copy at each operation.

**Cost.** A crash between an index file and the next manifest costs the scan of one more log.
