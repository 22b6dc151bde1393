# overload-5: batch deletions make the access log drop lines

**Found by** a model that tested the product. Of 160,000 deletions by 16 clients, 1,900 to 7,600 were missing from a log on tmpfs.

**Cause.** The writer pauses for 20 ms after each write, and drops the lines beyond a backlog of 4 MiB.

**Open.** No fix has been tried. `TestAccessLogOnAWorkingDiskKeepsABurstOfLines` is expected to fail.
