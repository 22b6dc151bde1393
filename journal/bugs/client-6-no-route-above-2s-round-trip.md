# client-6: no call works while the round trip to the coordinators exceeds 2 s

**Found by** a model that tested the product: `ls` and `cat` failed with `no leader of group control is known`.

**Cause.** Every topology poll had a timeout of 2 s.

**Fix.** The timeout is three times the latency of the fastest coordinator, within 2 to 15 s, and 15 s while none answers. One
frozen coordinator is thus still detected after 2 s. A connection has 15 s for its three round trips, of which TCP keeps 5 s.

**Test.** `TestRouteIsLearnedWithLatencyAbovePollTimeout`. On separate processes both commands succeed at a round trip of 2.1 s.

**Cost.** A handshake with a frozen coordinator is repeated after 15 s instead of 5 s. `MetadataTimeout` still bounds each call.
