# A failed write of the trial marker was not retried

A model found it by reading the fix of [rollouts-2](rollouts-2-restart-loses-trial-verdict.md). It was not reproduced on separate processes.

**Cause.** The coordinator wrote the file `TRIAL` once, and only logged an error. After a temporary disk error, a restart lost the verdict.

**Fix.** It retries each second until the write succeeds or a join token ends the verdict.

**Test.** `TestFailedWriteOfTheTrialMarkerIsRetried`.

**Cost.** Each failed attempt logs an error.

**Limit.** A restart before any write has succeeded still loses the verdict.
