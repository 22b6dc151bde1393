# core-3: under a bandwidth limit, a slow worker kept urgent segments for minutes

**Found by** a model that tested the product. One of two workers ran for 20 ms in every 1.5 s. Six of its segments were still urgent after 180 s, beside an idle worker and an unused limit.

**Cause.** A lease does not age while its worker waits for the limit, and any waiting transfer counted as that. The transfers of a starved worker wait because their byte leases expire unused.
The exemption was also computed from the ordinary limit, although the emergency limit sizes the batches of urgent work.

**Fix.** A worker counts as throttled only while it uses at least half of its recent byte leases, and the control leader has answered it within 5 s. The exemption of an urgent segment follows the emergency limit.
Asking the control leader whether the limit is in use was rejected, because the expired leases use it up there.

**Tests.** `TestUrgentRepairIsTakenOverFromAWorkerThatCannotUseTheLimit` fails without the first part. `TestUrgentLeaseIsExemptOnlyForItsTimeAtTheEmergencyLimit` covers the second.
In the scenario, no segment was urgent 46 s after the second worker had started. The first takeover ended after 25 s.
