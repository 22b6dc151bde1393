# sdk-3: many concurrent small uploads failed on a slow uplink

A model that tested the product found it. At 2.2 Mbit/s, `cp -r --parallel 256` failed 31 to 96 of 400 files of 2 kB.

**Cause.** `AdmitUpload` counted only the pieces, so all tiny segments started at once. Their coordinator calls shared the link with
the puts, and timed out.

**Fix.** In a Go client, a segment counts as at least 640 KiB until its commit. That admits about 50 at 2 Mbit/s, and more once
puts have been fast. Late pieces count with their own size, so that silent nodes delay no other upload.

**Test.** `TestTinyUploadsAreLimitedUntilTheUplinkIsKnownToBeFast`. On separate processes all files were copied with `--parallel` 256 and 1,024.

**Cost.** A new client starts about 50 small uploads at once, and those that wait for a rate limit count too. On loopback, 2,000
files took 1.4 to 1.8 s instead of 1.3 to 1.6 s.

## Downloads

With 1 Mbit/s up and 2 down, `--parallel 1024` failed 4 to 105 of 600 files in three of six runs, because their lookups timed out.

**Cause.** Hundreds of lookups shared the link with each other and with the pieces. A timed-out one was repeated only if reads had been
late below 192 KiB/s, which this link just exceeds.

**Failed attempt.** A limit on the concurrent lookups alone. With a `MetadataTimeout` of 5 or 8 s, five of six runs still failed: single
lookups stalled, probably in TCP's backoff, and were not repeated.

**Fix.** The limit starts at 16 and follows the latency, and a lookup waits for it before its timeout starts. A timed-out lookup is
also repeated if other answers were late and pieces arrived at up to 1 MiB/s.

**Test.** `TestConcurrentDownloadsSucceedOverASlowLink`, `TestTimedOutLookupIsRepeatedWhilePiecesCongestTheLink`. On separate processes
none of five copies failed. With a timeout of 5 or 8 s, none of ten runs of 600 downloads failed, against three of eight before.

**Cost.** The copy takes 35 s instead of 33 s. If a shard fails while a client downloads at up to 1 MiB/s and an answer has been
late, its lookups can take up to 8 times `MetadataTimeout` to fail.
