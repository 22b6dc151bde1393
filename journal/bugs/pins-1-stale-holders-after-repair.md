# pins-1: a pin keeps the holders from before a repair

A model that tested the product found it. A GET began on segments with 35 pieces, repair raised them to 49, 7 of the first holders stopped, and the
object was overwritten. rclone joined 20 MiB of the old version and 50 MiB of the new one with exit status 0, in 2 of 2 runs.

**Cause.** The gateway loaded each pin once, and a pin yields orders only for the holders in it.

**Partial fix.** A reader renews one page of up to 256 pins every 30 s, in rotation, until its version is deleted. A failed call keeps the previous pins.

**Result.** rclone returned the 70 MiB of the old version, in 1 run of the same script.

**Cost.** A response with several segments makes one more call per 30 s, which counts toward the request rate. So 30 stalled responses use one
request a second of an account's limit. A refused renewal does not wait.

**Fix.** A pin still lacked the holders that repair added between its last renewal and the overwrite. Pins were replaced by
[retained versions](../retained-versions.md), whose records have the holders at the time of the overwrite.

**Test.** `TestRetainedSegmentHasItsLastHoldersUntilItExpires` in `internal/coordinator/objectapi`.
