# followup-6: two wrong clocks of five ended a compliance retention

A model that tested the product found it. One coordinator was down, and one of the two with a wrong clock restarted.

**Cause.** The restarted process took the median of the readings that it had, and broke the tie toward its own clock. Breaking it toward the earlier
clock would not suffice: a process that has heard only two peers has a wrong median without any tie.

**Fix.** A destruction uses the *confirmed* time: the latest that the clocks of most members are known to have reached, where a member without a
reading counts as 1970. A slow answer still gives a lower bound. From feature version 5, a mutation carries that time if it is earlier than its own.
Lifecycle passes and the removal of a bucket use it too.

Dates, signatures and certificates keep the median, because a missing reading must refuse no request. A process with too few agreeing readings takes the
result of the peers that have enough, which each probe's reply now states.

**Cost.** Retentions and lifecycle ages do not end on a coordinator that has not heard from most coordinators, spares included, since its start.

**Test.** `TestRestartedMemberOfAMinorityWithWrongClocksConfirmsNoLaterTime`, `TestMutationStatesAnUnconfirmedWallTime`,
`TestRetentionNeedsTheConfirmedWallTime`, `TestDateNeedsTheConfirmedWallTime`.
