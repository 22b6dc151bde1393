# The CPU cost of a kilobyte put

**Decision.** A node's handlers yield once before the sync and once before the socket write, so that all runnable puts share both. [Raw system calls](#raw-calls-within-a-budget) for small appends were removed again, because
a blocked write paused the node ([piecestore-1](bugs/piecestore-1-blocked-write-pauses-node.md)). [A later entry](small-call-cost.md#the-node) has the current figures.

## Problem

`nimbara-lab load --nodes 100 --operation upload` made 1,472 uploads a second where a299222 made 1,852, on disk only. The suspects were the
removed [sync thread](disk-faults.md#removing-the-sync-thread), and smaller batches from the new transfer scheduler.

## Isolating the cause

Node builds were compared [inside one cluster](data-path-speed.md), so all received the same traffic from the same client. The 100 nodes and all other
processes shared 12 cores of a virtual machine at a load average of 40 to 100, with ext4 without a journal. Cells are a node's CPU µs per put, and
its context switches in parentheses. Each column is one run of 2.3 s, so compare only within a column. "Idle" is one client, about 64 puts a second per node.

| Node build | Saturated | Saturated | Idle | Idle |
|---|---|---|---|---|
| a299222 | 68 (0.84) | 74 (0.91) | 483 (7.7) | 492 (7.3) |
| Before, cab667a | 85 (1.52) | | 606 (12.3) | |
| Yield before the sync | 73 (1.14) | | 601 (12.1) | |
| **The same, and a yield before the socket write** | 67 (1.09) | 72 (1.16) | 597 (12.0) | 597 (11.4) |
| Both, with zeros preallocated one page at a time | | 73 (1.19) | | 618 (11.6) |
| Both, with CUBIC instead of BBR | | 71 (1.15) | | 605 (11.5) |
| Both, with a raw `pwrite` and `fdatasync` | | 63 (0.86) | | 415 (5.5) |

- **The client was not the cause of the nodes' cost.** With the new client, a cluster of a299222's nodes took 5.4 ms of node CPU per upload,
  and one of cab667a's 6.8 ms.
- **An ordinary sync costs 4.5 more context switches.** It wakes the runtime's monitor thread, which polls until it has passed the processor to a
  second thread, and is woken again by the return. The monitor thread alone had 12% of a saturated node's samples.
- **Both builds split their batches.** With one processor, the first handler of a socket read synced before the others had run. Each handler then wrote
  its own receipt. The second yield cut the write calls per put from 1.10 to 0.20.

## Result

The command above with `--duration 5s`, alternating on an idle 32-core machine. 5bd6c12 also has other changes to the coordinators and the client.

| Figure | a299222 | 5bd6c12 |
|---|---|---|
| Uploads a second | 1,794, 2,128, 1,987 | 1,956, 1,988, 1,990 |
| Nodes' CPU per upload, ms | 5.02, 4.03, 4.28 | 4.39, 4.32, 4.33 |
| Client's CPU per upload, ms | 1.67, 1.53, 1.66 | 1.89, 1.91, 1.85 |
| Disk writes of the whole command, thousands | 252, 277, 261 | 214, 233, 231 |

On 12 cores of the loaded machine, a299222 made 5,543, 5,304 and 5,455 downloads a second, and 95d36b9 made 5,667, 5,247 and 5,580.

## The remaining miss on an idle node

The raw calls are the floor of this design: 415 µs against 597. They keep the processor during the sync, so a slow disk would stop reads, heartbeats and
garbage collection. io_uring would replace the sync thread exactly, but container profiles commonly forbid it, so it needs detection and a second path; it was not built.
The bare process of `nimbara-lab floor` took 137 µs in a separate run, at three times the rate. The rest of the profile is flat: the sync, the write and the
socket are most of it, and verification is 2%.

io_uring was built later, in commit e7e0f52f: a linked write and sync, awaited in the runtime's poller. These are three alternating runs of `node-machine --clients 30 --duration 5s`, on ext4 without a journal
and a loaded machine. The variants omit the write to the ID file, which would wake the monitor thread again.

| A node's CPU time, µs | Put | Get |
|---|---|---|
| As shipped | 290, 264, 275 | 147, 131, 139 |
| Without the ID file | 276, 289, 288 | 145, 162, 149 |
| io_uring | 252, 239, 250 | 137, 129, 127 |
| Raw calls | 211, 221, 207 | 140, 150, 132 |

The get is the same code in every row, so its spread is the noise. io_uring saves about 10%, because its kernel thread and the poller replace the wake-ups that it removes. That did not justify a second commit path, which
the fault tests' file wrappers would never exercise. Even the raw calls miss the target of 200 µs. In a profile of gets, a third is the kernel, a sixth the scheduler, and no function of
the node has over 7%. Only calls with several pieces lower these costs.

At the peak of 4,000 uploads a second, each of 20,000 nodes gets 16 puts a second, so the miss costs it 0.2% of a core. An idle node's get has one
context switch and three system calls, as in a299222, and takes about 110 µs.

The client takes 0.2 ms more per upload than in a299222. Its profile is flat too: no function has 5% of the samples by itself.

## Raw calls within a budget

In the full fleet 23 nodes share a core, and three quarters of their time is the kernel's, so the wake-ups matter there. Raw calls had been rejected because a slow disk would stop the node. But that needs only a
limit, not a second commit path: the same `WriteAt` and `SyncData` choose the kind of call. It is raw for at most 64 KiB, while the mean sync takes at most 2 ms and syncs take at most an eighth of the time. A hard disk
never qualifies. A busy node returns to ordinary calls, which overlap the disk with its other work, and which cost it little, because its monitor thread is awake anyway.

These are three alternating runs of `node-machine --duration 8s` on ext4 without a journal, at a load average near 100. The get is the same code in both rows.

| A node's CPU time, µs | Put | Get |
|---|---|---|
| Ordinary calls | 284, 310, 320 | 124, 133, 127 |
| Raw calls within the budget | 241, 248, 212 | 133, 133, 130 |

An earlier series, on cores that ran other tests too, gave 331, 332 and 262 against 291, 323 and 225.

**The cost.** A get that arrives during a raw sync waits for it, which at 17 puts a second is at most 3% of them, for about a millisecond. If a fast disk suddenly hangs in a raw call, the whole process pauses until the call
returns, where before it kept its heartbeats and its cached reads. To the cluster that is a paused node, which goes offline and has no failure on its return. The hang then raises the mean, so the next calls are ordinary.

**What remains.** Of a put, 21% is the sync, a third of that the inode's modification time, which no open flag suppresses. 14% is the reply, 14% the request, 10% the runtime's poller, 5% the log's write and 3% the ID file's.
No function of the node has over 3% by itself, in a put or a get. Every call finds the CPU caches filled by the other 22 processes.
