# client-small-calls: with all nodes silent, small transfers timed out in batches

A model that tested the product found it. It is [datapath-4](datapath-4-silent-nodes-time-out-serially.md) for the window of
[client-1](client-1-small-files-fail-on-slow-link.md).

**Cause.** The window admitted about 16 pieces of a 450 kB object, and the next 16 only after those had stalled for 5.5 s.

**Fix.** If a connection times out, no small call has completed since its call was sent, and no long transfer progresses, the window
admits all waiting calls. I rejected an earlier release, because a full queue on a slow uplink looks the same for the first seconds.

**Test.** `TestSmallCallsToSilentNodesTimeOutConcurrently`. On separate processes with 84 paused nodes, in one run each:

| Time until `ErrUnavailable` | Before | After |
|---|---|---|
| 1 Put | 33 s | 20 s |
| 16 Puts | 57 s | 26 s |
| 1 Get | 37 s | 32 s |
| 16 Gets | 78 s | 36 s |

The finder measured 13 to 20 s on 7556186, which has no window. So the window still costs about one `NodeTimeout`.

**Cost.** One atomic load for each call. A slow link that returns just after such a timeout receives all waiting calls at once.
