# raft-7: a start on a nearly full disk looped silently

**Found by** a model that tested the product. The coordinator neither served nor exited, and ignored SIGTERM.

**Cause.** `pebble.Open` retries the flush of its replayed log without a limit, and nothing watched for failures yet. After a failed write of
the manifest, Pebble's fatal error was a panic in one of its goroutines.

**Fix.** Opening, founding and closing return at the first failure. A fatal error reports the failure and blocks its goroutine, so the process
exits with one line.

**Test.** `TestOpenWithoutSpaceForTheReplayedLogReturnsFailure` and `TestFailedManifestWriteReturnsFailure`.

**Cost.** One goroutine per sync of the log, not measured.
