# Shared targets and calls for small uploads

**Decision.** While its puts queue in the nodes, a busy gateway gives up to 32 small segments the same 80 nodes, and sends those that start within a short delay in one call per node. The
delay is twice the puts' mean queue delay, and at most 40 ms. An idle gateway, a sequential uploader and an unloaded fleet get no delay. Each segment keeps its own ticket, pieces and commit.

## Problem

A lone put of 1 KiB costs a node 285 to 449 µs, and a further piece in its call 9 µs. In the full fleet's storm, customers' puts were about 60% of the nodes' CPU time. A gateway there has
50 uploads a second, so each 20 ms of waiting adds one piece to a call: there is no gain without a delay.

## Common targets

Concurrent uploads go to different shard leaders. The gateway sends a random *target group*, and each leader seeds the usual selection with a MAC of that value, the gateway's name and a
period of 10 s. No caller can predict the nodes or keep them, and the value is ignored unless it comes from a gateway. Leaders whose fleet views differ select other nodes, which only loses the sharing.

A group ends after 32 segments, 64 KiB for each node or 1 s. Only segments of one stripe, 116 KiB, have one. Membership of a call is decided later, when the pieces are ready, so that no upload waits for
another's shard.

A simulation with 20,000 nodes, 320,000 segments and 1,000 random losses of 42% of the nodes shows the worst case, in which every group is full:

| Segments per set of nodes | Mean segments lost | Losses with any | Most lost | Deviation of the nodes' shares |
|---|---|---|---|---|
| 1 | 9.0 | 99.8% | 23 | 2.8% |
| 32 | 10.0, with a standard error of 0.6 | 26% | 128 | 16% |

So a segment's risk is unchanged, and losses become rarer and larger. The shares are unbiased, and their deviation falls with the square root of the count: those segments are 80 s of the peak, and a day gives 0.5%.

## The delay

All figures are from 140 node processes on 5 cores of a loaded machine, through one gateway, with objects of 29 KiB on ext4. "Fixed" is commit bbeb0dea, which waits 40 ms whenever uploads arrive that close.

`load --interface s3 --operation upload`, the median of three alternating runs, with the worst in parentheses:

| | No sharing | Fixed | **Adaptive** |
|---|---|---|---|
| One client, uploads a second | 100 (94) | 32 (30) | 93 (91); its other run had 121 |
| 64 clients, uploads a second | 464 (400) | 733 (700) | 794 (664) |
| The same, p99 in ms | 239 (287) | 159 (165) | 139 (169) |
| The same, the nodes' CPU time for an upload, ms | 5.8 (6.8) | 3.0 (3.2) | 2.8 (3.5) |
| The same, the gateway's | 2.4 (2.7) | 1.4 (1.5) | 1.3 (1.5) |
| 8 clients on `home` links, once: p50 in ms; the nodes' CPU time | 128; 22.1 | | 137; 9.4 |

The traffic of `storm --uploads 55 --downloads 150`, before its loss. Cells are both runs.

| | No sharing | Fixed | **Adaptive** |
|---|---|---|---|
| Write p50, ms | 12, 15 | 42, 47 | 13, 14 |
| Write p99, ms | 50, 46 | 64, 73 | 61, 39 |
| The nodes' cores, reads included | 1.13, 1.17 | 0.68, 0.74 | 1.13, 1.14 |
| With `--node-cores 0.016`: write p50 | 16, 15 | 48, 100 | 17, 15 |
| The same, write p99 | 142, 104 | 102, 275 | 139, 117 |
| The same, the nodes' cores | 1.21, 1.11 | 0.75, 0.84 | 1.13, 1.07 |

The fixed delay saves nearly 40% of the nodes' CPU time at 50 uploads a second, but triples the median everywhere. The adaptive one costs nothing there and gains almost nothing either: at that rate it
starts only once puts queue for about 7 ms on average. **So it relieves an overload, and does not prevent one.** A fleet whose slowest machines are near their limit before a repair would gain from an earlier start.
That needs a measurement on separate machines, because here the 80 nodes of one upload queue for the same 5 cores.

## Wrong guesses

- **The time beyond the round trip is the nodes' load.** It also counts an idle hard disk's flush. The delay now counts from each node's fastest put.
- **Four times the queue delay is harmless.** It raised the median of writes from 12 to 33 ms in the unloaded cluster above, and saved 8% of the nodes' CPU time.
- **Close arrivals mean a busy gateway.** One sequential client arrives every 10 ms, and the fixed delay cut its rate to a third. Segments must also overlap.
- **The puts of the quorum show the load.** They omit the slowest quarter of the machines. Counting all 80 changed little in the runs above; the first table predates it.
