# record-2: uploads that waited for their rate limit blocked other accounts

A model that tested the fix of [reports-54](reports-54-rate-limit-truncates-download.md) found it. Beside ten such uploads of 8 MiB,
another account's PUT of 64 MiB stalled for 22 to 39 s.

**Cause.** A segment held the memory of its plaintext and its pieces while `BeginSegment` waited for the limit.

**Fix.** Before each pause, it releases the memory for which another upload waits. Its plaintext goes to a temporary file.

**Test.** `TestUploadThatWaitsForTheRateLimitYieldsItsMemory`. On separate processes the PUT took 1.4 s.

**Cost.** While memory is contended, such a segment can be written and read once for each attempt. Another upload can still wait for
one pause, which lasts at most 1 s.
