# operator-2: repeating a drain after a restore lost objects of the backup

**Found by** a model that tested the product. The manual says to repeat the commands that followed the backup; after a repeated `node drain`, 10 of 10
objects were unreadable. The cause, the fix and the tests are those of [leads-1](leads-1-owner-exit-after-restore.md).
