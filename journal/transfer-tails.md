# The slowest requests on emulated links

**Decision.** A customer's read whose dial is slow dials a spare holder. A node's round trip is at most half of its dial. `nimbara-lab load` restarts
the gateways before it measures, and pauses audits while it counts the link bytes of downloads.

## Problem

On `--links internet` the slowest request of a run was far slower than the median: 505 ms against 95 for a 1 MiB GET, 750 against 384 for a 32 MiB PUT, and
180 to 230 MB/s against 392 for a 1 GiB PUT. A temporary build logged every slow call and every stored segment. Figures are single runs with 1,008 nodes
on 12 cores of a loaded machine, unless stated.

## GET: dials

The slowest GET was a dial and a call to a node at 160 ms: three round trips.

| Cause | Change |
|---|---|
| A new cluster's gateway starts before the nodes join, and lists them again only after a minute. It had about 450 of 1,008 connections. | The benchmark restarts it. That changes the measurement, not the product: a gateway of an existing fleet is warm before it is ready. |
| The emulator is a TCP proxy, so the TLS handshake took two round trips. An unused node at 80 ms then ranked behind a measured one at 160 ms, and GETs took 180 ms. | The estimate is at most half of the whole dial. |
| A process without connections cannot know which holders are distant. | Spare dials, below. |

The first two together took the slowest 1 MiB GET from 515 ms to 123 and 107, with the median at 93. They were not timed separately.

## Spare dials

The CLI is always without connections, and a Go client of a large fleet usually is. `nimbara-lab breadth --links internet` showed it as the worst gap
between the interfaces: `nimbara cat` of 100 bytes took 569 ms, longer than for 5 MiB, where a gateway took 86. Hedging did not help, because a substitute
needed a dial too. A call that has been dialing for 50 ms now starts one more dial, and the existing review moves it once that gains.

| Median of 15, ms | Before | After | Three round trips of 80 ms, and 65 ms for the process |
|---|---|---|---|
| `nimbara cat`, 100 bytes | 569 | 367 | 305 |
| `nimbara cat`, a range of 1 MiB | 585 | 383 | 311 |

Dialing all 80 holders at once was not built: it would nearly triple the handshakes of every cold read, also where dials are fast. Spare dials are limited to 100
a second, because an overloaded process [must not cause more dials](fleet-scale.md). A CLI upload still takes 600 ms, since it waits for its last piece before it exits.

## PUT: the quorum, and the benchmark

- An upload waits for 60 receipts. If more than 20 of its 80 targets are on the slowest links, it needs one of them, which takes 623 ms for a piece
  of a 32 MiB segment. The slowest PUT of one run took 786 ms, with its quorum at 629 ms instead of 280. By calculation that is 2% of the uploads, and more
  when targets need a dial. Avoiding it needs a placement by speed or a lower quorum, and both cost durability.
- The other slow PUTs, of 560 to 800 ms, spent most of their extra time before the first piece was sent, and encoded up to six times slower. The 12 cores were busy.
- The rate of the slowest 1 GiB PUT came from `p99_ms`, which includes the generation of the content, and the median from `transfer_p50_ms`, which does not.
  In a run with a `p99_ms` of 8,978, the two transfers took 4,484 and 4,755 ms. The result now has `transfer_p99_ms`.

## Link bytes of 1 MiB GETs

The links carried 1.41 times the useful bytes with a cold gateway, 1.25 times with a warm one, and 1.01 times with `audit.paused` too.

## Result

Commit 5bd6c12 on an idle 32-core machine, three runs. The links carried 1.01 times the useful bytes of the GETs in each.

| Request | Requests per run | Median, ms | Slowest, ms |
|---|---|---|---|
| 1 MiB GET | 63 or 64 | 93, 92, 93 | 98, 96, 97 |
| 32 MiB PUT | 14 | 356, 356, 355 | 382, 365, 364 |
| 1 GiB PUT | 2 or 3 | 2,817, 2,533, 2,408 | 3,248, 2,682, 2,601; with the generation of the content 6,180, 7,394, 7,643 |

## Sizes that were not tuned

`nimbara-lab breadth --sizes 100B,300KiB,5MiB,70MiB,200MiB --keys 30000` on loopback and the same machine. Cells are the medians of three alternating
runs in ms, for a299222 and then 5bd6c12.

| Operation | S3 | Go client | CLI |
|---|---|---|---|
| Upload 100 bytes | 8.7, 9.8 | 7.2, 8.6 | 71, 84 |
| Upload 300 KiB | 11.6, 12.4 | 11.4, 11.9 | 72, 78 |
| Upload 5 MiB | 37, 37 | 25, 24 | 106, 112 |
| Upload 70 MiB | 241, 237 | 138, 121 | 369, 361 |
| Upload 200 MiB | 477, 510 | 343, 272 | 640, 626 |
| Download 100 bytes | 2.7, 3.5 | 1.9, 2.6 | 55, 63 |
| Download 300 KiB | 3.9, 4.2 | 3.0, 3.2 | 60, 65 |
| Download 5 MiB | 13.9, 12.4 | 10.5, 10.2 | 79, 95 |
| Download 70 MiB | 61, 67 | 48, 44 | **144, 194** |
| Download 200 MiB | 155, 154 | 132, 93 | 303, 328 |
| List 30,000 keys | 684, 710 | 104, 121 | 210, 251 |
| The same with a delimiter | 25, 22 | 19, 34 | 141, 163 |

The CLI's download of 70 MiB lost the most time. Its read-ahead, which real links need, doubles its page faults, and the heap was collected six times while it grew.
These are medians of 15 or 21 alternating commands at a load average near 200, so compare only within a row:

| Variant | ms: a299222, before, after | CPU ms: the same |
|---|---|---|
| A read-ahead of 8 MiB, not kept | 329, 436, 416 | 440, 619, 544 |
| **No collection until the heap has 128 MiB** | 183, 243, 217 | 430, 597, 476 |

That closes about two fifths of the gap, for 15 MiB more memory. A lone client's transfers of 100 bytes lost 0.7 to 1.4 ms. The likely cause is that the scheduler
writes the requests from one goroutine where a299222 used four; that was not isolated, and it disappears beside a real round trip. Listings now ask 128 shards instead of 16.
