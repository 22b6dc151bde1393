# known-13: an override during an unfinished upgrade revived a revoked access key

**Found by** a model that tested the documented limits. Within a second of the override, the key read an object and deleted it, because feature
version 1 has no access lock.

The fix and the tests are those of [known-new1](known-new1-upgrade-override-adopts-nothing.md).

Two related limits stay. If an override is interrupted before it names its admin, any unrevoked admin can unlock until it is repeated. The survivors have
[every acknowledged revocation of an admin](known-12-revoked-admin-overrides-coordinator.md), and whoever they do admit could run the override too.
And a restore that reuses a stolen coordinator's name admits its certificate. The manual forbids that, and the thief has the master key.
