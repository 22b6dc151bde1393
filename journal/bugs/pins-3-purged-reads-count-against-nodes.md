# pins-3: pinned reads of purged pieces make honest nodes unserving

A model that tested the product found this regression of the [witness-2](witness-2-overwrite-mixes-downloaded-versions.md) fix. With
`gc.trash_retention=10s` and `service.interval=2s`, 46 slow GETs outlasted the purge of a deleted object that 35 of 75 nodes held.
35 and 16 nodes became unserving in 2 runs.

**Cause.** A pin can outlive the pieces, and the gateway counted each "not found" as an unserved read.

**Fix.** The reader marks a segment from a pin as a retry, whose reads are not scored. Delivered bytes are still charged and paid.
A failed dial that the gateway observes still counts, because it does not depend on the piece.

**Rejected design.** Listing every holder of a pin as lost also excuses the failures, but the reader would no longer ask offline holders last.

**Result.** No node became unserving in 2 runs of the same script.

**Cost.** A node can refuse reads of a deleted version without a penalty. Each such segment lets the gateway dial a refusing holder again.

**Test.** `TestReadsThroughAPinDoNotCountAgainstNodes` in `client`.

Pins, and their tests, were later replaced by [retained versions](../retained-versions.md).
