# Power loss

**Decision.** Real power cuts on separate machines test that acknowledged data is durable, and builds without an fsync show that the
checks can fail. The runs below predate the [removal of the sync thread](disk-faults.md#removing-the-sync-thread).

## Problem

Killing a process keeps the page cache, so no test on one machine shows that an acknowledgement follows an fsync. The promises at
stake: an acknowledged write or delete survives, a receipted piece is on the disk, and a node is not penalised for a crash.

## Method

Eleven virtual machines (AMD EPYC, ext4), deployed with `nimbara cluster init` and `join`: 3 coordinators, 6 machines with 20 node
processes each, one with the gateway and the worker, and the customer's. A power cut kills every process without closing its connections
and discards what was written to the data disk without an fsync. The processes restart 2 s later. The customer's machine is never cut.

Settings are the production defaults, except:

| Setting | Why |
|---|---|
| `node.allow_private_addresses=true`, `placement.distinct_subnets=false` | The machines share one private /24. |
| `repair.bandwidth_limit=4MB` | Keeps repair running during every cut. |
| `audit.challenges_per_day=14400` | More challenges are in progress at each cut. |

`nimbara-lab fleet preload` stored 2,000 objects of 29 KiB with 80 pieces, and 15,000 with 45 to 51 pieces as repair work.
`fleet traffic` offered 60 writes (new keys, overwrites, deletes) and 60 reads a second through S3, logging each write before it was sent
and when it was acknowledged. Afterwards `fleet check` read every key, `admin verify` read every listed piece, and `admin nodes` gave the
audit results.

## Results

One seeded schedule of 23 cuts in 270 s: every machine at once 7 times, all node machines 4 times, one node machine 7 times, and one
coordinator 5 times. The other two columns are builds without one fsync, each after a single cut of every machine.

| | Product | No `fdatasync` in the piece store | No sync of the Raft log |
|---|---|---|---|
| Writes acknowledged under traffic | 14,331 | 846 | 445 |
| Wrong answers under traffic | 0 | 0 | 0 |
| Keys that `fleet check` rejected | **0** of 25,011 | **2,577** of 2,928 | **2,948** of 2,948 |
| Listed pieces that are missing or corrupt | **0** of 1,860,072 | **204,302** of 226,701 | 0 |
| Failed audits | **0** (31,028 passed) | 0 (1,587 pending) | 0 |
| Segments repaired between the cuts | 12,453 | | |

The product needed no fix and no operator action. 3,642 of 32,482 requests failed, as they must while the gateway or all nodes are off.

Without the log's sync the cluster restarted cleanly in an older state. It had lost the run's access keys and all of its segments, while
`admin verify` and `admin status` found nothing wrong. Only the customer's log shows such a loss, so the test needs both checks.

A wrong guess: three times, writes took 15 s after a cut of every machine, which looked like the client's 15 s metadata timeout. The
gateway had been cut too, so no such timeout was running. The delay equals the TCP keep-alive of the traffic generator, whose requests
were waiting on connections that the dead gateway never closed.

## After the piece store's sync thread

The runs above predate the thread that writes and syncs outside the Go scheduler, which the fault test's wrapped files bypass. So
`75bb4a8` was tested again, each machine with a whole `nimbara dev up` cluster of 84 nodes on its data disk, 3,000 preloaded segments
under capped repair, and 40 writes and 40 reads a second. The write log was on a disk that keeps unsynced data. There were 5 cuts.

| | Product | Product | That thread's `fdatasync` removed |
|---|---|---|---|
| Cuts under traffic | 5 | 2 | 4 |
| Keys that `fleet check` rejected | **0** of 4,218 | **0** of 3,342 | **1,992** of 4,079 |
| Listed pieces missing or corrupt | **0** of 317,750 | **0** of 204,575 | **167,777** of 265,287 |
| Failed audits | **0** (2,611 passed) | **0** (818 passed) | 562 |

The other cuts found the cluster stopped, because a node's restart had failed with "address already in use". `dev up` assumed that
ephemeral ports start at 32768, and on these machines they start at 16384. It now reads the range from the kernel.

## Limits

- The disk model loses unsynced writes, but never tears a 4 KiB block, and any fsync also saves earlier creates and renames. A missing
  directory fsync would go unnoticed here.
- A write that failed may take effect at any later time, so the check accepts it for its key from then on. That weakens the check for the
  few hot keys; most keys are written once.
- Three coordinators, not five. Compaction and garbage collection did not run: their interval is a day.
