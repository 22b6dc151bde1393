# scale-4: after a route change, a rolling restart makes a zone unfit

**Found by** a model that tested the product. The coordinator that had not restarted led nothing, and reported `slow_network`.

**Cause.** A link's distance is the shortest round trip since the process started. Restarted peers measure the new one, so the two ends disagree.

**Open.** No fix has been tried. `TestRestartsAfterARouteChangeMakeNoMemberUnfit` is expected to fail.
