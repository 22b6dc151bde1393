# overload-5: batch deletions made the access log drop lines

**Found by** a model that tested the product. Of 160,000 deletions by 16 clients, 1,900 to 8,600 were missing from a log on tmpfs.

**Cause.** The writer paused for 20 ms after each write, and dropped the lines beyond a backlog of 4 MiB.

**Fix.** That limit applies once a write has taken 1 s. Until then the backlog may have 32 MiB, and no pause follows a large write. Letting a line wait for
room was built first, and dropped: a slow destination would then delay every account's requests.

**Cost.** A burst can take twice 32 MiB.

**Test.** `TestAccessLogOnAWorkingDiskKeepsABurstOfLines`. On separate processes no line was missing in two runs.
