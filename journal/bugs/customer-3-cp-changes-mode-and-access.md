# customer-3: a download over an existing file changes its mode

**Found by** a model that tested the product. The mode 2755 became 755, and a file of mode 600 with an ACL became 660 without one.

**Cause.** Only the permission bits are copied. With an ACL, the group's bits are its mask.

**Fix.** The new file is private until it has the owner, the ACL, the user's attributes and the whole mode, in that order. If the group or the owner cannot be kept,
the caller's gains no right from the old bits.

**Test.** `TestWriteFileKeepsTheSpecialModeBits`, `TestWriteFileKeepsExactlyTheACL`. No test runs without the privilege to change an owner.
