# datapath-9: `status` and `adopt` fail without the directory `pieces`

A model that tested the product found it. Both printed only `no such file or directory`.

**Cause.** Both opened the directory unconditionally.

**Fix.** `status` shows the problem and its remedy, and `adopt` creates the directory. It still refuses a symbolic link into an
unmounted disk.

**Test.** `TestLostFilesAreShownAndCanBeAdopted`.

**Cost.** None.
