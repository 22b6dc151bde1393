# scale-4: after a route change, a rolling restart makes a zone unfit

**Found by** a model that tested the product. The coordinator that had not restarted led nothing, and reported `slow_network`.

**Cause.** A link's distance is the shortest round trip since the process started. Restarted peers measure the new one, so the two ends disagree.

**Fix.** A coordinator discards a link's distance when the peer restarts, so both ends measure it from the same time. That also covers a peer that has moved.

**Cost.** A delay below 200 ms on all links of one coordinator counts as distance once half of its peers have restarted, as it did after its own restart.

**Test.** `TestRestartsAfterARouteChangeMakeNoMemberUnfit`.
