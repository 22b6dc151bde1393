# zones-1: after the loss of a zone, congestion between the others demotes every coordinator

**Found by** `nimbara-lab storm --zones 3 --lose-zone`, in which all six survivors reported `slow_network`.

**Cause.** Each compared the median of its links, a remote one, with the medians of its peers' other links, which were local.

**Fix.** With several zones, only [links to other zones](../zones.md#distance) count.

**Test.** `TestCongestionBetweenTheRemainingZonesDemotesNobody`.
