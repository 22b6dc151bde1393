# rebuild-3: under a bandwidth limit, a distant worker repaired nothing

**Found by** a model that tested the product. With a round trip of 260 ms and the documented limits, repair read 0 bytes, and an object was lost.

**Cause.** A byte lease expired 250 ms after its request was sent, the leader's quorum round included. The worker also asked for one lease of 50 ms at a time.

**Fix.** The worker measures the round trip. It extends each lease by that time, and the allocator counts the lease in its window for as much longer, so
the limit still holds. The round trip also sets the number of concurrent leases and the size of a batch. Counting a lease from its arrival was rejected,
because a stalled link would then exceed the limit by every lease in flight.

**Tests.** `TestDistantWorkerReachesTheBandwidthLimit` transfers nothing without the fix. `TestExtendedLeasesCountUntilTheirTransfersLeaveTheWindow`
covers the limit.

**Cost.** In virtual time, a worker 700 ms away reaches 91 to 92% of the limit, and a near one 96%. The distant one leases 2.4 s of work ahead instead of 0.25 s.

**A regression of this fix.** A new control leader did not know the extended leases of the last, so a failover could add one round trip's bytes to a window. From feature
version 5, a leader stores the longest extension, rounded up to 100 ms times a power of two, before it answers such a request. The next leader waits that much
longer: 0.5 s in all with near workers, and 1.2 s with one that is 700 ms away. `TestNewLeaderLeasesNoBytesWhileAnExtendedLeaseIsValid` covers it.
A leader that cannot store the value refuses the lease after 2 s, and the worker shortens its extension (`TestPacerShortensAnExtensionThatIsRefused`). So while the control
group has a leader but no write quorum, a distant worker that was idle before gets no bytes.
