# An upload that nobody canceled returned `context.Canceled`

**Found by** a recorded history: one of 33,000 operations, a Put of three segments with a deadline of 20 ms, returned an error that no document describes.

**Cause.** A failed segment cancels the upload's context. Put replaced that cancellation by its cause only while the caller's context had not ended. If the
deadline passed in between, the caller got neither the cause nor `context.DeadlineExceeded`. No data was affected.

**Fix.** The cause is returned whenever the upload's context has ended differently from the caller's.

**Test.** `TestFailedSegmentIsNotReportedAsCancellationAfterTheDeadline` fails without the fix.
