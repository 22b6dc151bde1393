# retention-2: `rclone --s3-version-at` omitted a version that followed a delete marker

A model that tested the product found it. An upload that began before a delete and ended after it had the marker's date. Clients merge the two lists by
their dates, so rclone took the marker for the newer one.

**Cause.** The deletion's own time was the earliest date. Two commits in one millisecond, or under two leaders whose clocks differ, had the same effect.

**Fix.** From feature version 5, apply dates a version no earlier than its predecessor, and a millisecond later if exactly one of them is a delete marker.
It corrects at most 4 s, so a wrong clock's date does not pass to later versions. For stored versions, the listing rounds the date of an upload up to a
millisecond. That misses a tie in the last millisecond of a second or of the upload.

**Test.** `TestDatesOrderVersionsAndDeleteMarkers`, `TestGateway/*/VersionIsListedAfterItsDeleteMarker`.
