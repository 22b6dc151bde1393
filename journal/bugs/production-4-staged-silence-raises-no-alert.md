# production-4: a staged loss of the route to the coordinators raised no `MassSilence`

A model that tested the product found it. 80 of 112 nodes were silent and reachable, without the alert.

**Cause.** Only online nodes were counted and probed, and each stage went offline before the next.

**Fix.** While over a third of the nodes are offline, the leader probes 64 of them every 2 s. Those nodes stay offline: without
heartbeats they get neither order keys nor the control time, and health is pessimistic when in doubt.

**Test.** `TestOfflineNodesThatAnswerProbesAreMassSilence`.

**Cost.** At most 32 dials a second during a large outage.
