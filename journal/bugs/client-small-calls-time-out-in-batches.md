# client-small-calls: with all nodes silent, small transfers timed out in batches

A model that tested the product found it. It is [datapath-4](datapath-4-silent-nodes-time-out-serially.md) for the window of
[client-1](client-1-small-files-fail-on-slow-link.md).

**Cause.** The window admitted about 16 pieces of a 450 kB object, and the next 16 only after those had stalled for 5.5 s.

**Fix.** If a connection times out, no small call has completed since its call was sent, and no long transfer progresses, the window
admits all waiting calls.

**Failed attempt.** Admitting them at the first stall, after 5.5 s, lowered the time from 20 s to 16 s on the simulated network. But a
short outage of a slow uplink looks the same. After one of 7 s at 2 Mbit/s, 1,073 of 1,280 puts failed, against none without that change.

**Test.** `TestSmallCallsToSilentNodesTimeOutConcurrently`. On separate processes with 84 paused nodes, in one run each:

| Time until `ErrUnavailable` | Before | After |
|---|---|---|
| 1 Put | 33 s | 20 s |
| 16 Puts | 57 s | 26 s |
| 1 Get | 37 s | 32 s |
| 16 Gets | 78 s | 36 s |

**Open.** The finder measured 13 to 20 s on 7556186, which has no window. So the window still costs about one `NodeTimeout`.
Expected failure: `TestSmallCallsToSilentNodesNeedOnlyOneTimeout`. A fix must also pass `TestSmallWritesSurviveAShortOutageOfASlowUplink`.
Failing the waiting calls with the first ones was considered and not built. It needs a probe of each of their nodes, or 16 silent ones would fail a segment. And an outage of 15 to 24 s,
which those calls now survive, would fail them.

**Cost.** One atomic load for each call. A slow link that returns just after such a timeout receives all waiting calls at once.
