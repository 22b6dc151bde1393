# transfers-3: on a slow downlink, silent nodes stalled a download for minutes

A model that tested the fix of [service-4](service-4-downloads-fail-on-slow-link.md) found it. At 1 Mbit/s with 28 of 98 nodes paused,
4 of 6 downloads of 30 s took over 150 s. With 40 paused nodes, the stall also occurred before that fix.

**Cause.** A silent holder has no rate sample, so it looked faster than those that had served over the congested link. A read rotated
among the silent ones, and the throttle made each attempt 4 s longer.

**Fix.** A holder that has stalled ranks last in its tier for that read. After congestion, a stalled call goes to a connected holder.
A dial gets no additional time while the link is idle.

**Failed attempt.** Without the preference for connected holders, a read still tried each silent one, and 1 of 6 downloads exceeded 90 s.

**Test.** `TestHolderThatHasStalledRanksLastAfterItsFailurePeriod`, `TestStalledReadMovesToAConnectedHolderOnlyAfterCongestion`.
On separate processes, six downloads took
33 to 55 s with 28 paused nodes, and 33 to 47 s with 40.

**Cost.** A read may prefer a slower holder to one that stalled once.
