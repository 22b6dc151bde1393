# client-3: concurrent downloads of small files fail on a slow downlink

**Found by** a model that tested the product: `cp -r` of 16 objects of 400 kB at 512 kbit/s failed 14 of them.

The cause, the fix and its cost are those of [client-1](client-1-small-files-fail-on-slow-link.md).

**Test.** `TestSmallReadsAreNotRepeatedOverASlowDownlink`. Over real TCP, all 16 files were copied.

Slower links needed the fix of [service-4](service-4-downloads-fail-on-slow-link.md).
