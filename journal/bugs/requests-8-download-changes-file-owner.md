# requests-8: `cp` changed the owner of a replaced file

A model that tested the product found it. Its user could not read it after a download by root.

**Cause and fix.** Only the mode was copied to the new file. The owner and the group are copied as far as the process may. ACLs,
extended attributes and hard links are not.

**Test.** `TestReplacedFileKeepsItsOwner`.
