# sdk-3: many concurrent small uploads failed on a slow uplink

A model that tested the product found it. At 2.2 Mbit/s, `cp -r --parallel 256` failed 31 to 96 of 400 files of 2 kB.

**Cause.** `AdmitUpload` counted only the pieces, so all tiny segments started at once. Their coordinator calls shared the link with
the puts, and timed out.

**Fix.** In a Go client, a segment counts as at least 640 KiB until its commit. That admits about 50 at 2 Mbit/s, and more once
puts have been fast. Late pieces count with their own size, so that silent nodes delay no other upload.

**Test.** `TestTinyUploadsAreLimitedUntilTheUplinkIsKnownToBeFast`. On separate processes all files were copied with `--parallel` 256 and 1,024.

**Cost.** A new client starts about 50 small uploads at once, and those that wait for a rate limit count too. On loopback, 2,000
files took 1.4 to 1.8 s instead of 1.3 to 1.6 s.

**Open for downloads.** With 1 Mbit/s up and 2 down, `--parallel 1024` failed 0, 4 and 105 of 600 files in three runs, because their lookups
timed out. The client's limit on calls does not follow its link. There was no time for an attempt.
Expected failure: `TestConcurrentDownloadsSucceedOverASlowLink`.
