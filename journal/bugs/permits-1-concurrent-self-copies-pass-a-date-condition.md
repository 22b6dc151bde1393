# permits-1: concurrent self-copies both passed a date condition

A model that tested the product found it. Two copies of a key onto itself with one `x-amz-copy-source-if-unmodified-since` both
succeeded for 33 and 35 of 50 keys, so one replaced the metadata of the other.

**Cause.** The gateway evaluated the date on a `Head`, and guarded its `Update` only with the version, which an update keeps.
The other conditions depend on the ETag, which is constant for a version, or the commit evaluates them again.

**Fix.** The update also carries the second of the date that was evaluated. The shard refuses it for another date, and the gateway
evaluates the conditions again. With nanoseconds, concurrent copies whose conditions stay true would use up their attempts.

**Test.** `TestGateway/http/SelfCopyChecksTheDateAtomically`. On separate processes both copies succeeded for 0 of 50 keys.

**Cost.** A new field in the request, the command and `UpdateOptions`. It takes effect at feature version 3.
