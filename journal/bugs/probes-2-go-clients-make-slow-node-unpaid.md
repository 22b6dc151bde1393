# probes-2: Go clients make a node with an uplink of 1 Mbit/s unserving and unpaid

A model that tested the product found it, with 8 or 24 loops of `nimbara cp` against 35 honest nodes. Of the 6 nodes with 1 Mbit/s, 2 were
unpaid after 12 minutes. That is half the uplink that a node needs. Nodes with 2 Mbit/s or a send limit of 250 kB/s kept a score of 0.

**Cause.** By reading, the node's limit on unreported reads does not leave a witness 64 kB/s on real TCP, and unreported load excuses nothing. So a
challenge of a whole piece fails, and so do its follow-ups. No packets were captured.

**Partial fix.** Undoing the change of [probes-1](probes-1-spare-challenges-fill-idle-link.md) makes such a challenge due every 10 hours again, instead of every 10 minutes.
With 8 loops, no node was then unserving in 12 minutes, but one with 1 Mbit/s had reached a score of 2.4 of 12.

**Fix.** The node saw no lag, because a response counts as sent once it is in the modem's queue. It now [paces](../background-pacing.md) unreported reads while its link has not proved to have 2 Mbit/s, so they
yield to a challenge. Either of two signs suffices: slow transfers, or three unreported responses at once while the pacer's estimate is low. Unreported responses in progress also count as contention, where only their
requests did, for 10 s.

**Test.** `TestUnreportedReadersLeaveTheMinimumRateOnALinkWithALongQueue` in `internal/rpc/transfer` simulates a link of 1 Mbit/s with a queue of 1.1 s and 16 unreported readers. 24 of 24 challenges
failed before. Of 240, 30 failed with the first sign alone, 37 when any three concurrent responses were paced, and none with both signs. The run on real links was not repeated, and clients
of protocol version 1 are not paced.

**Pay.** It is [deferred](../deferred-pay.md), and released if the node recovers within a day.
