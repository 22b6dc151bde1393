# sdk-2: the first burst of a Go client bypassed its limit on calls

A model that tested the fix of [record-7](record-7-go-client-overload-is-reported-as-outage.md) found it. All of 200,000 `Head` calls of
a new client failed with `ErrUnavailable`.

**Cause.** Each operation resolved the uncached bucket before it took a permit.

**Fix.** That resolution takes a permit too, and is omitted if another operation has made it meanwhile. Calls on buckets themselves,
such as `GetBucket`, have no limit.

**Test.** `TestResolutionOfABucketNeedsAPermit`. On separate processes 55,046 calls were answered, and the others got `ErrResourceExhausted`.

**Cost.** An operation on an uncached bucket can wait twice for its turn.
