# known-18: a coordinator that missed `access unlock` could not rejoin

**Found by** a model that read the code, and reproduced by another. A survivor of an override was stopped during the unlock. It then refused a
leader that the lock did not name, and the unlock could arrive only from that leader.

The fix and the tests are those of [operator-8](operator-8-crash-after-unlock-restores-lock.md).
