# The cost of a small call in a wide fleet

**Decision.** A client with 17,000 connections keeps little memory for each connection and each call: nodes send short TLS records until their first large message,
a call in progress has no goroutine, and only connections with calls are checked for stalls. Nodes and workers request huge pages for their program. The wire format is unchanged.

## Problem

On the [full fleet](fleet-scale.md#the-full-size-again) the workers' machines were 95% busy while the process used half of that. The first guess was the kernel's time for avoidable packets.
That was mostly wrong. Of 800 ticks, three workers had about 300 to 400 in user mode, 170 to 240 in the kernel, 35 in soft interrupts, and 100 to 400 stolen by the host. They lost
as much to the host while idle. In the process, about a quarter of the profile was the first use of memory, which is slow on those machines: it grew from 1.45 to 2.7 GB.

## Packets, system calls and wake-ups

`storm --nodes 2000 --nodes-per-process 100 --segments 2400` ran in a network namespace, over loopback with an MTU of 16,000 and BBR. A packet socket recorded every segment. The nodes'
system calls are from `strace` under `node-machine`, and the clients' from tracepoints.

| Call on an idle connection | Packets | Floor | Node's system calls | Floor |
|---|---|---|---|---|
| Customer's get | 3 | 3 | 6 | 4 |
| Customer's put | 3 | 3 | 8 | 5 |
| Repair read, one TCP segment each way | 3 | 3 | not counted | |
| The first call after an idle handshake | 4, now 3 | 3 | | |
| Paced repair put of about 70 KB | 17 | 10 | not counted | |
| Handshake | 9 | 6 | not counted | |

The three are the request, the response and the client's acknowledgment of it. TCP cannot defer that one beyond the retransmission timeout, and a gateway's next call to the node is seconds away.
Headers and bodies already shared one write, and an idle connection sends one frame in five minutes. A paced put's further packets are the [pacer's](background-pacing.md) slices and acknowledgments.
In all, a repaired segment took 15 packets.
The fleet's workers counted about 97 TCP segments for each, although their MSS was 15,948. The test network is a tunnel over links of 1,400 bytes, whose own segments are probably counted too.

A node's extra calls are a read that finds the socket empty, a poll without a timeout, and for a put the ID file. The runtime discards a socket's readiness before each read, so the first cannot be
skipped without a poller of our own. A gateway makes 1 write, 1.9 reads, 1.4 polls and 1.2 futex calls for each piece, with 2.9 context switches on shared cores. A node has 1.3 to 1.9 switches for a get and 5 for a put.

## Changes in the client

The shares are those of the removed work in the fleet's worker profiles. Local CPU times were within their noise, because a page fault is cheap there.

| Change | Share before | Measured by itself |
|---|---|---|
| Records of 1,536 bytes, read with one system call and passed to TLS one at a time | 7.3% for growing the input buffers, which never shrink | A buffer stays at 2,304 bytes after a response of 15 KiB, and at 4,096 with short records alone. The next fleet profile had 0.2% |
| A call's goroutine ends when it is admitted | 3.7% for 16 KiB stacks of 10,000 waiting calls | 1.9% in the next fleet profile |
| Reused goroutines sign and verify | Those 1.9% | Locally, stack growth, goroutine creation and hand-offs fell from 4.0 to 3.2%, in one run each |
| Only connections with calls are checked twice a second, and the others every 4 s | 1.9% | Locally, 0.8 to 0.3% |
| A selector counts the members of each pool first | 1.6% | For 20,000 unvetted nodes it allocates 2.8 MB instead of 7.5. Doubling the pools left 6.3. The times were within the noise |
| The node acknowledges the handshake itself, and resumes delayed acknowledgments | One packet for each connection | The kernel stops delaying acknowledgments once the timer of one expires |
| Huge pages for the worker's program | | Not measured. It gave [a coordinator](coordinator-cost.md) 4% |

With the first two, a worker of 6,000 nodes peaked at 863, 711 and 724 MiB, against 979, 864 and 893 in alternating runs. It took 0.82, 1.02 and 0.92 ms for a segment, against 1.05, 0.98 and 1.07.

**A failure.** The first version also staged the reads of the handshake. The session ticket then stayed in a 64 KiB buffer for each paused reader, and the peak rose from 839 to 1,492 MiB.
A reader that pauses now keeps only a copy of its unread bytes.

**What remains.** A connection holds 12 KB in 61 objects, mostly inside crypto/tls and its certificate, and the collector takes about 12% of a worker. Handshakes take 4.5%, a quarter of them for probes; the others
are needed because 20,000 descriptors are fewer than the fleet. Hashing and coding take about 8%.

## The node

These variants ran side by side in one `node-machine` cluster, with six nodes each, on a loaded machine with ext4 without a journal. Cells are CPU µs in three runs of 30 s.

| Variant, cumulative | Put | Get |
|---|---|---|
| Before | 211, 209, 206 | 116, 126, 108 |
| **Huge pages for the program** | 186, 198, 197 | 86, 92, 111 |
| A small put on the reading goroutine while syncs are raw | 190, 190, 184 | 112, 104, 119 |
| Huge pages for the heap, at 3.5 MB more | 196, 189, 190 | 117, 98, 84 |

The last three rows have the same code for a get, so its noise is about 15 µs. The profile is flat: each function costs about half a microsecond when it is first reached, after 22 other processes have had the core.

**The gain did not reproduce on an idle 32-core machine.** There a put took 311, 305 and 330 µs before and 288, 309 and 309 after, and a get 147, 143 and 136 against 142, 148 and 154. Whether its kernel granted the huge
pages was not checked. So the targets of 200 and 110 µs are met, narrowly, on one machine, and missed on the other.

**The put on the reading goroutine was removed again** (commit 862f9c05). A saturated node with a fast disk stays within the budget of raw calls, and then synced the puts of one socket read separately. Its time for an
upload rose from 3.15, 2.89 and 3.14 ms to 3.66, 4.02 and 3.94. Omitting the ID file saved 4% in one run, but would lose reports of damage.

## Costs elsewhere

Short records add 1.4% to the bytes of responses up to 64 KiB. From its first longer message on, a connection has full records and no staging copy. Each cell has three alternating runs, before the reused goroutines.

| Workload | Before | After |
|---|---|---|
| Saturated 29 KiB uploads a second, idle machine | 1,524; 1,759; 1,681 | 1,737; 1,684; 1,663 |
| 1 MiB downloads a second, whose pieces have short records | 1,519; 1,487; 1,461 | 1,576; 1,463; 1,635 |
| Worker's CPU-seconds for a GB of 32 MiB segments, with some unrelated changes | 2.28; 2.24; 2.12 | 2.12; 2.14; 1.99 |
| Median read of 256 KiB during a repair on `slow` links, ms | 89; 91; 96 | 86; 87; 93 |
| That repair, s | 8.9; 10.3; 10.1 | 10.4; 8.9; 10.1 |
