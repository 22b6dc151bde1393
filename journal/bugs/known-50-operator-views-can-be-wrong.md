# known-50: a failing gateway became ready after a control failover

The journal recorded it, from reading the code, together with three other views.

**Cause.** A new control leader has no reports. A failing gateway that reported first found no serving peer, and took its fault as
shared.

**Fix.** While the leader's list is incomplete, a gateway keeps the last known state of the peers that it lacks.

**Test.** `TestNewLeaderDoesNotHideAServingPeer` fails without the fix. On separate processes, a gateway with an expired HTTPS certificate beside a serving one
was ready after 8 of 10 kills of the control leader without the fix, and after none with it.

**Cost.** A gateway that dies together with the leader counts as serving for 25 s, as one does that dies alone.

**The other views** break no promise, and are unchanged. A segment whose holders are suspended is unrecoverable by the manual's
definition, and `delete-lost` keeps it. The repair byte counters can miss bytes at a failover, but neither pay nor the bandwidth
limit uses them. Dates from before the upgrade from a299222 keep their lag, because no offset was recorded.
