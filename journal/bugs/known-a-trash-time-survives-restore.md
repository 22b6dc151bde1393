# known-a: a backup of 8 s lost its objects, because a trash time survived an earlier restore

**Found by** a model that tested the documented limits. Revived objects were backed up and deleted again before the first cycle, which purged
the pieces of all 20.

The cause, the fix and the tests are those of [operator-9](operator-9-relisted-pieces-keep-trash-time.md).
