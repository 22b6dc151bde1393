# datapath-5: `cp` to `/dev/stdout` replaced the redirected file

A model that tested the product found it. The earlier and later output of the shell was lost.

**Cause.** The path was resolved to the regular file, which was then replaced by a rename.

**Fix.** Resolution stops at a directory of descriptors. An inherited descriptor is duplicated, so its offset is shared.

**Test.** `TestCopyWithUnusualPaths/DescriptorKeepsItsFile`.
