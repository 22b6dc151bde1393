# proxies-1: a refused DeleteBucket or CreateBucket took effect after its refusal

A model that tested the product found it. A gateway's connection was delayed by 3 s, so it repeated the call on a new one and returned
`BucketNotEmpty` or `BucketAlreadyOwnedByYou`. The customer then deleted the last object, or the bucket, and the first call was applied.

**Cause.** The fix of [history-1](history-1-refused-write-takes-effect.md) took these refusals for results that every attempt receives,
but no coordinator stores them. The same held for `ErrBucketExists`, `ErrTooManyBuckets` and `ErrInvalidBucketName`. By the code, each
remaining conclusive error is stored by a shard or depends only on the request.

**Fix.** After an unanswered attempt and such a refusal, the client waits until the control time has passed that attempt's apply deadline,
and repeats the call. That succeeds if the attempt was applied. If [the waits time out](refusals-1-rolling-restart-fails-bucket-refusals.md),
the error is `ErrUnavailable`. No command or message changes.

**Rejected, by analysis.** An immediate `ErrUnavailable` makes an SDK retry, and report the same refusal while the first call can still be
applied. Stored refusals need a request ID for deletions, feature version 3, and a row for each `CreateBucket` that rclone sends.

**Test.** `TestRefusedBucketChangeCannotTakeEffectLater`, `TestRefusedBucketChangeIsUnavailableWhileControlTimeIsStopped`. On separate
processes, 0 of 6 refused requests took effect, against 4 of 6 without the fix (6 of 6 for the finder).

**Cost.** Those refusals took 5.1 to 6.1 s. A refusal that follows a change of the control leader can wait as long.

**Limit.** A deletion's deadline is complete only from feature version 3 ([history-3](history-3-bucket-deletion-has-no-deadline.md)), and
a control leader of the previous release ignores it.
