# client-close: late receipts delayed a gateway's shutdown by minutes

A model found it by reading. After a burst of PUTs with 8 paused nodes and a change to `--rate 1`, a gateway still ran 60 s after SIGTERM.

**Cause.** `Close` waits for `AddReceipts`, which waited up to 5 minutes for the account's rate limit.

**Fix.** Background calls stop waiting for the limit `MetadataTimeout` after `Close`.

**Test.** `TestCloseEndsTheWaitOfLateReceiptsForTheRateLimit`. On separate processes the gateway stopped after 16 s.

**Cost.** A segment whose receipts are dropped keeps only the pieces of its commit, as after a crash of the gateway.
