# probes-1: challenges fill an idle gateway's downlink, and honest nodes become unpaid

A model that tested the [whole pieces of known-4](known-4-small-piece-postpones-challenge.md#nodes-that-stall-only-whole-pieces) found this
regression, which no release has. With 80 honest nodes, no customer request and a gateway's downlink of 2 Mbit/s, 11 nodes were unserving
and unpaid after 6 minutes.

**Cause.** Spare budget turned range challenges into whole pieces, whatever the witness's link. Concurrent pieces fell below 64 kB/s, and each failure
added follow-up challenges. A witness without real reads reports no congestion.

**Fix.** The change is undone. With the code before it, the same script used 9 to 64 kB/s of that link, and no node had a score in 460 s.

**Alternative.** One spare piece at a time for each role passed the test below and still found the simulated cheater among 84 nodes. It was not run on real links
and not kept, because one piece suffices to start [probes-2](probes-2-go-clients-make-slow-node-unpaid.md).

**Test.** `TestChallengesDoNotFillTheDownlinkOfAnIdleGateway` had 17 verdicts without the fix.

**Cost.** An unread node that stalls only whole pieces again keeps its health for up to 10 hours.
