# datapath-11: `status` shows no problem after the scrub finds damaged pieces

A model that tested the product found it. The scrub had logged 9 damaged pieces of 12.

**Cause.** Only read errors were recorded as a disk fault.

**Fix.** A checksum mismatch that the scrub, compaction or recovery finds is a problem until the next start, and so is a truncated
log. A record that a power loss tore can cause the same row.

**Tests.** `TestChecksumMismatchIsShownToTheOwner`, `TestOneTruncatedLogIsReportedAtOpen`.

**Cost.** None.
