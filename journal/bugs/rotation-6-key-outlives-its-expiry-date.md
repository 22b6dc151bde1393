# rotation-6: an access key is accepted after its expiry date

**Found by** a model that tested the product. After an outage of the coordinators, a GET succeeded 10 s after `expires_at`.

**Cause.** Only the replicated clock ends a key, and it stops without a control leader.

**Open.** No fix has been tried. `TestKeyExpiresByTheWallClockToo` is expected to fail.
