# Client transfers: hedging, grace and memory

**Decision.** The [transfer scheduler](transfer-scheduler.md) has replaced the hedge delays, the latency classes and the early segments below.

## Problem

When a region freezes, 15% of the nodes neither answer nor refuse. Nearly every upload, and 99% of
downloads that choose 29 of 80 holders at random, include one. The p99 must stay near twice the calm
value, for 1 KiB and 128 KiB reads, on loopback and across regions. A gateway must also stay within
1 GiB while any number of customers send or receive slowly.

## Delays

Options considered; only the last was built.

- A fixed hedge delay fits one size and one network.
- A global latency percentile grows when nodes freeze, which is when it must not.
- **The same transfer's own latency.** A fetch hedges at a multiple of its 15th answer's latency. An
  upload's grace equals its time to 60 receipts. Size, distance and load cancel out. The multiple (1.5
  to 8) rises only when an abandoned node answered after all, so frozen nodes do not raise it.

Nodes are ranked by coarse classes of relative latency, with random ties, so that ordinary noise does
not send all reads to the same 29 nodes. An upload does not wait for a node that left an earlier put
unanswered.

100 node processes, 3 coordinators, 29 KiB objects, one region of 7 stopped with SIGSTOP. The frozen
rows cover the 4 s after the stop, before the coordinator's detection. Two uploaders and three
downloaders in closed loops with pauses of 8 to 10 ms. One run, on a shared machine with a load average
of 45 on 32 cores, so only the ratio is meaningful.

| | p50 | p99 | Pieces at acknowledgement |
|---|---|---|---|
| Download, calm (980) | 3.5 ms | 8.3 ms | |
| Download, frozen (1,011) | 3.2 ms | 6.5 ms | |
| Upload, calm (293) | 17 ms | 32 ms | 80.0 |
| Upload, frozen (302) | 16 ms | 32 ms | 68.0 |

In the same run, 64 concurrent downloads reached 4,081 a second at 1.7 ms of client CPU each, and a
single downloader had a p50 of 2.6 ms. In the profile, socket writes were 31% of the client's CPU and
verification 7%.

**A wrong guess.** The first version hedged only the missing count plus a quarter, doubled the delay
each round, and took the elapsed time as the median. With 51 of 80 holders frozen, a test with one such
download took 11 s. Each further round now requests four times as many pieces, and the median is a
call's own latency.

**Known weakness.** With more than half of the first 29 holders frozen there is no median, and the first
hedge waits 250 ms or more.

## Memory

A 64 MiB segment needs 64 MiB of plaintext and 178 MiB of pieces. Options, of which the last was built:

- Reserve a segment, then read the body into it. Two idle uploaders block the process, and a blocked
  `Read` cannot be interrupted.
- Reserve in small chunks. Many fast uploaders each get a fraction of a segment and wait for each other.
- Spill to disk. That puts plaintext on the gateway's disk and makes it a resource to manage.
- **Revocable reservations.** The body is read into a 64 KiB buffer and copied, so `Read` never holds
  budgeted memory. While others wait, a timer stores a slowly filling segment at its current size, and
  discards the windows of an idle reader. The cost is one copy, and small segments for slow uploaders
  under contention.

Peak resident size with the runtime limit at 896 MiB, single runs: 885 MiB for one 600 MiB upload,
889 MiB for 12 concurrent 64 MiB uploads followed by 64 concurrent downloads, and 877 MiB for 24 uploads
of mixed sizes beside 32 downloads. The budget admits the pieces of only two full segments at a time,
which limited those uploads to about 400 MiB/s per process.

## Listing

Asking each of 16 shards for a full page fetches 16 times the result. Asking for the expected share plus
three standard deviations fetched 69,220 entries for 50,000 keys. Common prefixes that occur in every
shard are still returned by each.

## A cached dial failure made a readable segment unavailable

With exactly 29 good holders, a read just after one of them restarted failed with 503. The pool repeats a failed dial's error for
500 ms, and the second pass over the holders, which exists as the last resort, got that cached error too. A loaded machine hid it,
because the restart took longer than 500 ms there; on an idle one `TestReadsNeedExactly29GoodPieces` failed 21 of 32 runs.

Waiting in the test would have hidden a real refusal, and a shorter cache only narrows the window. The second pass now expires the
cached failures of the segment's holders first. That costs up to 80 dials, and only for a read that would otherwise fail.
The unchanged test then passed 32 of 32 runs.
