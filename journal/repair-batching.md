# Batching repair by node

**Decision.** A worker repairs many small segments at once, and sends their pieces to each node in one call.
The rounds, the put window and the list of avoided nodes below are gone: see [the repair worker](repair-worker.md).

## Problem

A 29 KiB segment has pieces of 1,088 bytes, and its repair takes 29 reads and about 30 to 50
writes. If each is a call, wake-ups and fsyncs cost far more than coding does.

## Measurement

A development cluster on a shared 32-core machine: 210 node processes, 3 coordinators, 1 worker, TLS
and fsync on, no customer traffic. Two of 7 regions were frozen and detected before repair was
resumed. About 10,000 segments of 29 KiB were queued. The time runs until `admin status` shows an
empty queue. CPU is that of all processes, idle work included. Each row is a single run.

| Pieces a call | Load average | Time | CPU a queued segment (nodes, worker, coordinators) | Worker peak memory |
|---|---|---|---|---|
| 1 | 119 | 40.8 s | 45.6 ms (35.6, 7.6, 2.4) | 1,135 MiB |
| up to 256 | 112 | 1.96 s | 1.84 ms (0.92, 0.62, 0.31) | 791 MiB |
| up to 256 | 34 | 1.74 s | 2.12 ms (1.21, 0.58, 0.33) | not recorded |

With one piece a call the same batches were used, and the run counted 14,107 repairs for 9,912
queued segments; I did not find out which segments were repaired twice.

Batched repair reached 5,100 to 5,500 segments a second, with 40 or more pieces written a segment.
The targets are 10,000 and 1.5 ms. The runs last under 2 s, so filling the pipeline is a large part
of them. In the worker, verifying and rebuilding take 36% of the CPU, and the rest is mostly TLS,
system calls and order MACs.

Twelve segments of 64 MiB (1.5 GB read plus written) took 1.8 s, and the worker peaked at 874 MiB
under a runtime memory limit of 896 MiB. Their pieces are held whole: a rebuild reserves up to
185 MB of a 448 MiB budget. Streaming by stripe range would allow more of them at once.

## Design

- **One goroutine a stage, none a call.** A stage starts its calls and reads their completions from
  one channel.
- **Sources are ordered by one random key a batch.** Every segment then prefers the same nodes,
  which makes the calls large. Another batch has another key, which spreads the load.
- **Rounds.** A round ends when only stragglers remain: calls that take 3 times as long as the
  first two thirds of the round did. Finished segments move on, and the others ask other nodes. A
  straggler is not canceled, because it may be the only source left.
- **Stragglers are avoided for 30 s**, so that only the first batches wait for an outage that has
  not been detected.
- **Targets are selected before reading**, so a segment without any costs no bytes.
- **Entries of 128 segments** bound the time that a customer's write waits behind a repair commit.

The call size, the straggler factor and the entry size were first choices. repair-speed.md has the
later measurements and changes.

## What failed

The first version removed a segment from the queue as soon as a partial commit lifted it above the
threshold. The queue then looked empty while pieces of stalled targets were still being placed. A
test under the race detector showed it as segments at health 68 to 72. A partial commit now leaves
the segment leased.
