# client-2: `cp` used the wrong local file

A model that tested the product found it. With `LINK/..` in a path, it uploaded and replaced files of another directory.

**Cause.** `filepath.Join` and `filepath.Dir` remove `NAME/..` lexically.

**Fix.** A source directory is resolved first. A destination is split but never cleaned, and its links are followed one by one,
also a dangling one.

**Test.** `TestCopyWithUnusualPaths/LinksResolveAsInTheKernel`.
