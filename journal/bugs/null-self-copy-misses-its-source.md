# A copy of the null version onto its key reported an existing source as missing

**Found by** the check of a recorded history with production's defaults, once in 113,591 requests. The copy got `NoSuchKey`, although listings before and after it had the version.

**Cause.** In an unversioned bucket, such a copy updates the current object. Versioning was being enabled, and the gateway still read the bucket as unversioned after a shard had added a delete marker.
The update then found no object. A condition on the source was also checked against the current version instead of the null one.

**Fix.** An update of the null version that finds no object continues as an ordinary copy, which reads that version. The condition reads it too.

**Test.** `TestCopyOfTheNullVersionContinuesBehindADeleteMarker` checks only that decision, because no test can hold the race. On separate processes, a gateway that was built to read every bucket as
unversioned answered `NoSuchKey` before the fix, and copied the version after it, with and without a condition.

**Cost.** For a key without any object, the code is now `NoSuchVersion` instead of `NoSuchKey`, with the same status.
