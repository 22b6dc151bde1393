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
