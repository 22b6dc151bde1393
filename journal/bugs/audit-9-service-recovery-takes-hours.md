# audit-9: a group of unserving nodes takes hours to recover

A model that tested the product found it. 20 nodes were still unserving after 80 intervals, instead of 20.

**Cause.** Each node needed 20 whole pieces from a budget that all nodes share.

**Fix.** After one served piece, every interval without a failure counts. That first piece has a reserved part of each witness's budget. Two
attempts failed: behind the suspects, 90 of 3,000 simulated nodes got no challenge for 5 minutes; and without the reservation, real nodes
took 32 and 42 intervals.

**Test.** `TestRegionOfAFullFleetRecoversInMinutes`: 3,000 of 20,000 simulated nodes recover within 5 minutes. On real processes, 20 nodes
took 23 intervals.

**Cost.** The first pieces briefly exceed `audit.bandwidth_limit`. While the budget is short, a recovering node is tested less.
