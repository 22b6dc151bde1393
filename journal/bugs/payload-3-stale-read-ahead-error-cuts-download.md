# payload-3: a failed read-ahead ends a download after the outage

**Found by** a model that tested the product. A body ended after 38 of 60 MB, 14 s after another GET had returned the whole object.

**Cause.** A window that is read ahead stores its error, and the reader returns that however old it is.

**Fix.** The reader loads such a window again when it reaches it, if the error is `ErrUnavailable`.

**Test.** `TestDownloadOutlastsAnOutageThatOnlyItsReadAheadMet` fails without the fix.

**Cost.** In a lasting outage, a download that has begun needs up to twice as long to fail.
