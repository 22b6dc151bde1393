# A copy of the null version onto its key reported an existing source as missing

**Found by** the check of a recorded history with production's defaults, once in 113,591 requests. The copy got `NoSuchKey`, although listings before and after it had the version.

**Cause.** In an unversioned bucket, such a copy updates the current object. Versioning was being enabled, and the gateway still read the bucket as unversioned after a shard had added a delete marker.
The update then found no object. A condition on the source was also checked against the current version instead of the null one.

**Fix.** An update of the null version that finds no object continues as an ordinary copy, which reads that version. So does a conditional one that finds a newer version.

**Failed attempt.** Reading the null version for the condition made it the expected version of the update, and a tester's copies then got 503 in 597 of 912 cases.
Continuing as a copy after that error was rejected: below feature version 5 a copy cannot check its source, so it could undo a write of a contended key. A copy with a new checksum still gets that 503 in this race.
The tester's script, which also overwrites the key continually, still fails: 64 of 1,649 conditional copies get 503, as 68 of 1,557 did before both changes.

**Test.** `copy_in_place_test.go` checks only those decisions, because no test holds the race. On separate processes, a gateway that was built to read every bucket as
unversioned answered `NoSuchKey` before the fix, and copied the version after it, with and without a condition.

**Cost.** For a key without any object, the code is now `NoSuchVersion` instead of `NoSuchKey`, with the same status.
