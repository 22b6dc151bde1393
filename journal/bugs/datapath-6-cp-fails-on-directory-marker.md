# datapath-6: `cp -r` to a bucket failed on a directory marker

A model that tested the product found it. It exited with `key is empty`.

**Cause and fix.** The source's own marker has no name in the root of a bucket, and is skipped.

**Test.** `TestCopyWithUnusualPaths/MarkerOfTheSourceIsSkipped`.
