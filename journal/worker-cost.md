# A worker's cost for a small segment in a wide fleet

**Decision.** A worker with 4,096 connections keeps its whole heap resident. A sparse batch reads from as few nodes as it can, and keeps 8 MiB per core in flight.
The next batch's reads overlap its writes.

**The target of 2,000 segments a second for a worker of 4 cores was missed on the full fleet.** Most of the gain is on machines whose memory is slow at its first use.

## Problem

On the [full fleet](fleet-scale.md#the-full-size-without-the-tail), the workers' machines were 95% busy at 1,400 segments a second.
Their heaps grew by over a gigabyte during the repair. On a virtual machine whose host backs memory on demand, 750 MB of that took 8 s of system time.

The floor for a segment of 29 KiB is about 210 µs of hashing, coding, TLS and MACs, or 280 µs with the copies and system calls. With resident memory a worker took about 650 µs,
and its profile was flat: rebuilding 15 to 17%, verification 12%, system calls 8% and the collector 5 to 10%.

## Measurements

A temporary program, which is not in the repository, ran the real `rebuild.Worker` on 4 cores with a fake coordinator. Its 20,000 nodes were real TLS servers of the piece protocol without stores,
in 6 processes on loopback, and compared each put with the expected bytes. It repaired 31,000 segments, with 24 new pieces each. These are three alternating runs on a shared machine.

| For each segment | 8ce72b3c | These changes, without the resident heap | These changes |
|---|---|---|---|
| CPU time, µs | 658, 654, 1,166 | 1,386, 1,122, 1,861 | 586, 672, 623 |
| Packets | 13.2, 12.7, 12.7 | | 11.8, 11.9, 11.8 |
| System calls that write | 2.3 | | 2.0 |
| Allocated objects; kB | 201 to 225; 87 to 92 | | 170 to 173; 71 to 72 |
| Bytes on the wire, kB | 80 | | 80 |
| The whole repair, s | 6.0, 5.8, 18.7 | 19.2, 12.4, 27.7 | 5.3, 6.0, 5.5 |

Without the resident heap the times have two modes. The fast runs of 8ce72b3c followed a process that had just freed its memory, which the host presumably still backed.
So the CPU time halves where the memory is new, and falls by at most a tenth elsewhere.

| Change | Gain | Cost |
|---|---|---|
| Resident heap | See above. About 80 MB are still first used during a repair | An idle worker holds its budget and 256 MiB. It takes 11 to 25 s to write to them |
| Fewer sources (`source_cover.go`) | In a simulation of 17,000 nodes, 15% fewer read calls for 7,900 segments, 21% for 3,000 and 30% for 1,000 | Larger responses |
| That and the window (`batch_window.go`) | 547 and 633 µs instead of 695 and 822, in two pairs of runs | No hedges while 1,024 calls wait |
| [A node's initial pacing rate](background-pacing.md#busy-workers-and-cpu-time) | The p99 of a repair read on `node-machine` is 143 and 115 ms instead of 926 and 1,437 | |
| Overlapping batches whose runs end in turn | 15.7 s instead of 16.1, where the background rate allows 15.2. The largest burst of commits has 3,000 segments instead of 7,900. One run each | |
| Late jobs share one subset of targets | 600 commits instead of 711, and 3% less load on the nodes. One run each | |
| A node's buffer for gathering pieces is 128 KiB instead of 768 | None beyond the noise | |

On `node-machine`, a repair read of 21 small pieces costs a node 200 to 350 µs. A put of 384 costs 2.6 to 5.9 ms, of which the collector has 23 to 35% and page faults 15%.

These are three alternating runs of 8ce72b3c and a11f6cac on 32 idle cores. The second commit also has other changes to repair. No run lost a segment or returned a wrong byte.

| Storm | Figure | 8ce72b3c | a11f6cac |
|---|---|---|---|
| 70,000 small segments, 400 nodes | Segments a second | 9,528, 12,844, 8,476 | 13,691, 12,619, 13,639 |
| | Worker's CPU time, ms a segment | 0.61, 0.45, 0.46 | 0.44, 0.43, 0.46 |
| | Customers' p99, ms | 135, 87, 83 | 71, 56, 95 |

On `--links slow`, 6,000 small segments among 140 nodes were safe after 7.5, 9.9 and 6.4 s instead of 6.4, 8.1 and 8.8. Segments of 32 MiB took 9.1, 9.6 and 10.4 s with the new initial rate, and 9.6, 10.5 and 9.3 s without it.

## Wrong guesses and rejected options

| Attempt | Result |
|---|---|
| Choose the sources with the most pieces first | 11,440 calls for 7,900 segments. Sparing the nodes with the fewest pieces takes 10,778, sparing them at random 11,805, and no choice 12,638 |
| Overlap the batches, and nothing else | 16.9 s instead of 16.1. All runs of a batch still ended with its last calls |
| Always lease half a batch further | A slow worker leased again what it had released. Only bytes that are read and not yet written extend the backlog now |
| Count a call against the window for three mean latencies, up to 1 s | 17.5 s instead of 14.8 in one noisy pair of runs on one core, and no segment ended earlier. Not kept |
| One MAC for each call | Not built: all MACs are 2.4% of the profile |
| Shorter receipts and proofs | Not built: at most 5% of the bytes, and a new version of the protocol |
| One allocation for a call's pieces | Not built: one slow segment would retain memory that the budget counts as free |
| Larger batches | Not built: they need more memory |
| Assign segments to workers by their holders | Not built: by an estimate, a batch would call 55% of the nodes instead of 75% |

## Open

One run of the full fleet at 7667c9b6 was safe after 25.8 s, and one at 8ce72b3c after 35.7 s. The later run also had other changes, and less steal.
A worker's process took about 1.15 ms a segment instead of 1.5, but its machine was still full at about 1,400 segments a second.

- The machines' tunnel and kernel take 0.75 to 1.2 cores, and the bytes on the wire are unchanged.
- For the first 4 s the batches have about 1,750 segments, and make an estimated five times as many calls for each.
- On a saturated machine the latency exceeds `maxBatchWindowAge`, so the window no longer orders the writes.
- The last writes wait for the background rate. A segment counts as 1.04 ms of the nodes' time, so 32 workers at the target need a rate of 67 cores.
- Reviews of slow calls, rebuilds of the placement policy and dials take 3 to 4% of the process each.
