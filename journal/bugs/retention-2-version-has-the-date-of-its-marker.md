# retention-2, connector-1: `rclone --s3-version-at` omitted a version that followed a delete marker

Two models that tested the product found them. An upload that began before a delete and ended after it had the marker's date. Clients merge the two lists by
their dates, so rclone took the marker for the newer one.

**Cause.** The deletion's own time was the earliest date. Two commits in one millisecond (connector-1), or under two leaders whose clocks differ, had the same effect.

**Fix.** From feature version 5, apply dates a version at least a millisecond after its predecessor, unless both are delete markers.
It corrects at most 10 s, so a wrong clock's date does not pass to later versions. For stored versions, the listing rounds the date of an upload up to a
millisecond. That misses a tie in the last millisecond of a second or of the upload.

**Test.** `TestDatesOrderVersionsAndDeleteMarkers`, `TestGateway/*/VersionIsListedAfterItsDeleteMarker`.
