# client-bulk-deletions: rate-limited bulk deletions delayed other accounts

A model that tested the product found it. Beside 300 DeleteObjects at `--rate 10` with 128 shards, another account's GET of 1 kB had a
median of 4.2 s and a maximum of 9.7 s.

**Cause.** The deletions started 38,400 calls at once, and each refused call polled the coordinators twice a second.

**Fix.** In one process, 256 first calls and 256 commits of bulk deletions poll, and the others queue. At most 2,048 batches are in
their first second. Accounts share both limits fairly.

**Failed attempt.** The limit on polls alone lowered the median to 13 ms, but the first calls still delayed one GET by 4.2 s.

**Test.** `TestWaitingBulkDeletionsPollAtABoundedRate`, `TestBulkDeletionWaitsForEarlierBatches`. On separate processes with two cores each,
the median was 19 ms. The maximum was 2.0 s while the 300 requests arrived, and 0.25 s after their first 5 s.
All 300 deletions succeeded, within 193 s.

**Cost.** During an outage of the coordinators, an account's batches start at about 1,500 a second, so a burst takes longer to fail.
