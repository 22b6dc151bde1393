# Transfers on real TCP and slow disks

**Decision.** Piece connections select BBR with `TCP_CONGESTION`, and the systemd units load its module. A node reads a piece's header and
hashes in one disk operation. Ranges stay at 128 KiB, and each process keeps one connection per node.

## Problem

The [scheduler](transfer-scheduler.md) was tuned on emulated links, which have no loss and no slow start, and on tmpfs. Most Linux
distributions default to CUBIC, whose rate falls with the square root of the loss, whatever the link could carry.

## Set-up

- 175 nodes, each on its own virtual machine of one core, behind a link of the `internet` profile with 1% loss in each direction and
  1,500-byte packets. One region of 25 was off, which left 150.
- Disks capped at 150 operations a second, a read-ahead of 128 KiB, and page caches dropped before each repair and each series of GETs.
- 3 coordinators, 6 workers and 4 client machines, each with its own gateway. CUBIC was the default everywhere.
- *Before* is the redesign without the changes of this review, and *after* is commit `2f37121`.

Packets pass through tunnels on the machines' own cores, so **a worker or gateway moves only about 42 MB/s**, and machines differ in speed.
The floor is a throwaway program with plain TCP on the same links, without TLS, disks or coordinators. Its PUT ends at 60 of 80 pieces.
Its GET asks all 80 holders for a whole piece, and ends at 32 MiB in total, or at the first 29 pieces for 1 MiB.

## GET and PUT

Milliseconds through S3, median (worst), from two rounds in which the versions ran at the same time and then changed machines. There are
4 to 11 samples for 32 MiB and 22 for 1 MiB. Every download equalled its upload.

| | First release | Before | After | Floor with BBR | Share of the floor |
|---|---|---|---|---|---|
| 32 MiB PUT | 9,369 (11,409) | 6,752 (7,790) | **2,455** (3,548) | 2,096 | 85% |
| 32 MiB GET | 6,375 (7,342) | 3,522 (5,606) | **817** (1,622) | 517 | 63% |
| 1 MiB PUT | 570 (707) | 430 (465) | **303** (315) | 177 | 58% |
| 1 MiB GET | 669 (977) | 342 (642) | **204** (427) | 90 | 44% |

The worst 32 MiB figures after the change are a gateway's first transfer in that direction. *After* also has the disk change and the two
fixes below, which were not timed apart from BBR. The floor program shows each option by itself:

| Option | Without | With | Verdict |
|---|---|---|---|
| BBR, 32 MiB PUT | 5,379 | 2,096 | Taken. A put is bound to one connection, which CUBIC held to about 215 kB/s at 80 ms. |
| BBR, 32 MiB GET from 80 holders | 654 | 517 | The gain is small here, because the connections were new and the nearest holders supply most bytes. |
| 80 holders instead of 29, 32 MiB GET | 1,020 and 2,201 | 517 | The scheduler already spreads its ranges over all holders. |
| 80 holders instead of a random 29, 1 MiB GET | 560 | 90 | Not taken: it moves 2.8 times the bytes, against a target of 1.1. |

A 1 MiB GET has about 750 packets, so nearly every one waits for a retransmission. The floor avoids that only through its spare requests.
Reusing targets for a while was not measured. It would avoid the slow start after idling, which BBR does not have.

## Repair

132 segments of 32 MiB at health 52 to 60, timed from the end of `repair.paused` until none was below 52. One run each, without customer
traffic. The six floor programs moved 248 MB/s together, reading and writing at once.

| Version | Control leader killed | Injured | Time, s | Useful MB/s | Share of the floor | Read over the minimum |
|---|---|---|---|---|---|---|
| First release | no | 113 | 12 segments in 60 s | 14 | 6% | 3.5 GB for those 12 and the jobs in progress |
| Before | no | 121 | 32.3 | 221 | 89% | 1.04 |
| After | no | 123 | 28.9 | 255 | about 100% | 1.05 |
| Before | yes | 123 | 37.6 | 200 | 81% | 1.08 |
| After | yes | 120 | 36.3 | 201 | 81% | 1.17 |

The workers' machines were the limit, so these runs show no collapse, but say nothing about 1,700 MB/s on real TCP. Repair has 150 connections
per worker in use, which is why CUBIC costs it little. In the last run, floor programs were still active on two of the workers' machines.
Its workers completed 137 jobs for 120 segments, probably because the new shard leaders leased the segments in progress again. Six samples
of 7 to 16 segments were then verified: no piece was missing or corrupt, none was below 52, and no node was penalised.

## What ranges cost a disk

The nodes' own disk counters were useless, because several clusters shared each machine. The node's system calls were replayed instead, 30 times
each, on a cold file of one capped disk. The cap charges every operation alike, where a real disk serves an adjacent one faster.

| Read | Operations | ms | MB/s |
|---|---|---|---|
| One range: header, hashes, data | 3.0 | 19 | 7 |
| One range: header with hashes, data (now) | 2.0 | 13 | 10 |
| A piece of 36 KiB in three reads | 2.2 | 13 | 3 |
| A piece of 36 KiB in one read (now) | 1.0 | 7 | 5 |
| A piece of 1.16 MB as 9 ranges | 11.4 | 80 | 14 |
| The same piece in one request | 3.0 | 20 | 58 |

Ranges cost four times the operations of whole pieces. Such a disk still fills 80 to 116 Mbit/s, which is above the upstream of two thirds of
the profile. `POSIX_FADV_RANDOM` saved nothing for one range and 12% for nine. It was not taken, since scrubs and compaction read the logs in order.

## Two faults that the review found

**One reader could make a node busy for all others.** Every queued response held one of the link's permits, although TCP shares the link by
connection. With one connection's 200 gets blocked, another client was refused. A connection now has two large responses of each priority in
progress (`TestOneConnectionCannotHoldEveryPermitOfTheLink`). A client with many connections could still take the permits, until they were [divided between subnets](node-fairness.md).

**Trickling holders outlasted the duplicate budget.** When 20 of 60 holders fell to 32 KiB/s, which is not a stall, a read took 8.1 s in virtual
time. A call that has taken 8 times the session's mean, and 1 s, is now duplicated outside the budget: 1.1 s. Thirty-two processes on slow links
still moved at most 1.02 times the useful bytes.

## Open

A worker's backlog settles at 256 MiB plus 4 s of its throughput, and a job counts in full until its last write ends. By Little's law, jobs
that take 8 s would then hold a worker to about 64 MB/s however large the fleet is. These runs were too short to show that. Counting only a job's
remaining bytes gave 640 against 590 MB/s on 420 emulated `random` links, with 2.1 against 1.7 GiB, in one run each on a loaded machine.
With one `internet` link in 20 at 2 Mbit/s, it took 27.7 against 19.0 s at a load of 190. Both differences are within the noise, so it was not kept.
The question needs a storm of several minutes with slow targets on an idle machine.
