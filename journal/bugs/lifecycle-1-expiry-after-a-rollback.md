# lifecycle-1: a rule destroyed a version that it no longer selected

A model that tested the product found it. A scan selected an old noncurrent version. The customer then deleted its successor, read the old version as
current, and wrote a new one. The entry destroyed the version, which had been noncurrent for no time. Deleting one of the `NewerNoncurrentVersions`
had the same effect.

**Cause.** Apply checked only that the version was noncurrent. That was thought equivalent to the expiry running first, but a read between the two
shows otherwise. The window included the pauses between the pages of one key.

**Fix.** The key's index row has the time at which a customer last removed a version. An expiry carries the time of its scan, and apply skips it unless
that is later. Requiring the same latest version instead would never expire those of a key that is overwritten continuously.

**Test.** `expiry_race_test.go` in `internal/coordinator/metadata`.
