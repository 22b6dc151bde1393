# points-5: a superseded quorum answered CORS preflights by deleted rules

**Found by** a model that tested the fix of [followup-4](followup-4-isolated-old-quorum-answers-stale-reads.md).

**Cause.** A preflight has no credential, so it passed no check of the fleet lease.

**Fix.** `GetCors` checks the lease. `TestCustomersNeedTheHeartbeatsOfTheFleet` fails without that.
