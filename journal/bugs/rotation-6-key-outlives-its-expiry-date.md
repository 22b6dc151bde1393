# rotation-6: an access key is accepted after its expiry date

**Found by** a model that tested the product. After an outage of the coordinators, a GET succeeded 10 s after `expires_at`.

**Cause.** Only the replicated clock ends a key, and it stops without a control leader.

An override also takes that clock back to the survivors' last entry, which revived the keys and join tokens that had expired since.

**Fix.** From feature version 5 a key or a token also stores its date, and ends when either clock has passed. Children inherit both values, and
comparisons of two keys use the earlier of each. A record from before gets its date at the first change of the clock offset. A command that may set a date first
records a stale offset, or a key from the first moments after an outage would expire early by its length.

**Rejected.** Shortening every expiry when an outage is recorded writes every key at each failover, and clocks that are briefly ahead would end keys for good.
Now those keys return with the correction, so revocations and evictions still go by the replicated clock.

**Regression.** A model that read the fix found that it used the median of the clocks. A coordinator that restarts with a clock ahead while another is down can win its
own tie, and would refuse valid keys. One attempt to show that on real processes timed out. Requests now go by the time that most clocks have reached (`TestOneClockThatIsAheadEndsNoKey`). If that coordinator leads the control group, it still
records its own offset, so an expiring key cannot manage keys and a token admits no node until the tie ends. `TestLeaderWhoseClockIsAheadEndsNoJoinToken` is expected to fail.

**Unchanged.** The grace of the order key stays in replicated time, like the orders that it covers.

**Test.** `TestKeyExpiresByTheWallClockToo`, `TestOutageProlongsNoKeyAndNoToken`, `TestOutageProlongsNoRecordOfVersion4` and
`TestFirstCommandAfterAnOutageGetsACurrentDate`. `TestRevocationsMatchTheModel` now has outages.

**Cost.** 11 bytes in an expiring record, and a scan of the keys in memory at each change of the offset.
