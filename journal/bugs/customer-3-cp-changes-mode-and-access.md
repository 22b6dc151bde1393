# customer-3: a download over an existing file changes its mode

**Found by** a model that tested the product. The mode 2755 became 755, and a file of mode 600 with an ACL became 660 without one.

**Cause.** Only the permission bits are copied. With an ACL, the group's bits are its mask.

**Open.** No fix has been tried. `TestWriteFileKeepsTheSpecialModeBits` is expected to fail. The ACL has no test.
