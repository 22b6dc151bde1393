# liveness-1: a change of the control leader marked live nodes offline

With default timeouts, 16 of 56 nodes were paused for 20 s, and the control leader was frozen 0.3 s after they resumed. In three runs, 8, 4 and 2 of them were
offline from 9.6 s after their last accepted heartbeat, for 2.5 s. With 3 s before the freeze, none was.

**Cause.** The followers' list of suspects is up to a second old, so it still named those nodes. The next leader left them 7.5 s. That covers the heartbeat
interval of 6 s, but not the further 7.5 s for which a node waits for the frozen coordinator that it is connected to.

**Fix.** An inherited suspect keeps half of the timeout, so the list needs no idle times. A change of leader during a detection costs up to 15 s instead of 7.5 s.
A probe of each suspect would avoid that cost, but a probe has 64 nodes and a region 3,000.
`TestSuspectThatReturnedJustBeforeTheLeaderFrozeStaysOnline` fails without the fix. With it, no node was offline in three runs.

**Second fix.** Such a node still went offline if the next coordinator that it tried was frozen too, and any node did after four in a row. Heartbeats are now
[hedged](../liveness.md#frozen-coordinators). `TestHeartbeatPassesSixFrozenCoordinatorsWithinHalfOfTheOfflineTimeout` fails without that. Nodes of ad2f78fe or earlier
still try one coordinator at a time.
