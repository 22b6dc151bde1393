# One transfer scheduler with per-node flow control

**Decision.** Every piece transfer goes through `internal/rpc/transfer`. It estimates each node's round trip and rate, reads
128 KiB ranges from the holders with the earliest predicted completion, and times out on silence. One limiter, used by both the
client and the node, bounds the concurrent transfers on a process's own link. The wire format is unchanged.
[The rules](#the-rules-in-detail) are below. Later entries add [budgets](overload-budgets.md), [suspected nodes](undetected-loss.md),
[shared puts](shared-puts.md) and [fewer seeks](read-seeks.md).

## Problem

Downloads, repair, audits and verification each read pieces in their own way, and three trackers judged slow nodes. All were tuned
for kilobyte pieces on loopback. With 1.15 MB pieces behind home links, a 32 MiB download took 943 ms, uploads abandoned 6 to 12 of
their pieces, 16 MiB could not be uploaded over 5 Mbit/s, and repair collapsed on 4 Mbit/s links.

A bare prototype with one mutex and one dispatcher, which visited every node each millisecond, gave the floor: 209 ms for that
download. It had no orders, cancellation or small pieces, and its dispatcher could not serve 20,000 nodes.

## Structure

| Option | Verdict |
|---|---|
| One dispatcher that binds a range to a node only when a window opens | Not built. Kilobyte downloads complete 275,000 calls a second, all of which would take its mutex. |
| **Bind at once, queue per node, move later** | Built. A plan takes one forecast per holder, so its cost does not depend on the fleet. A review every 10 to 200 ms moves queued calls, which approximates late binding. |
| A separate connection for puts | Not built, and not measured. It doubles 15,000 connections. With 32 KiB unsent per socket, a request waits behind at most 160 KiB of a put, and the targets were met. |
| A new slot change for late pieces | Not needed. `AddReceipts` already filled only slots that never had a holder. Pieces were lost because the client abandoned them when another upload needed memory. It now frees each piece at its receipt, and keeps the rest. |
| A new status for "busy" | Not needed. Old clients treat the existing refusal frame as busy. |
| Reading the 29 data pieces, which need no decoding | Removed. A sixth of them are on the slowest links. |

## Measurements

[Performance](../docs/performance.md#transfers-on-emulated-links) has the current figures. Those of large GETs are from commit 3e89eab, and
the others from e8971af. On 32 idle cores, alternating with the earlier data path:

| Figure | Before, three runs | After, three runs |
|---|---|---|
| 32 MiB PUT on `internet`, p50 with content generation, ms (before: 5b202a3, with 1 s of warm-up) | 987, 973, 980 | 470, 468, 467 |
| 32 MiB GET, the same, but not alternated | 988, 582, 937 | 197, 189, 201 |
| 29 KiB downloads a second on tmpfs (before: a299222; after: 3e89eab) | 4,732, 4,993, 5,294 | 4,732, 5,387, 5,984 |
| 29 KiB uploads a second, the same | 1,924, 2,194, 2,575 | 1,594 (host contention), 2,158, 2,563 |

The first version made kilobyte uploads 13% slower, and cost their client 2.35 ms of CPU instead of 1.71. Half of its garbage was the
state of calls. With that recycled, the client costs 0.3 ms more than before, and the coordinators' separate savings offset part of it.

## Each mechanism by itself

These are the tests of the package: the real protocol with TLS on simulated links in virtual time, so they have no CPU noise.
Cells are the median (worst) of three runs.

- *Shared*: 32 cold processes each read 6 of 12 pieces of a 16 MiB segment. Eleven nodes have 4 Mbit/s and one has 1. The links need 19.8 s.
- *Warm*: 16 MiB from 80 nodes, half at 50 Mbit/s and 80 ms, half at 4 Mbit/s and 10 ms. *Drop*: the same after 10 fast nodes fell to 1 Mbit/s.
- *Downlink*: 16 MiB over the client's own 2 Mbit/s, which needs 67 s.

| Variant | Shared, background, s | Shared, foreground, s | Warm, ms | Drop, s | Downlink, s |
|---|---|---|---|---|---|
| All mechanisms | 21.0 (21.6) | 23.1 (23.2) | 143 | 0.4 (1.1) | 71 |
| Whole pieces instead of ranges | 26.2 (26.2) | 32.2 (34.3) | 1,100 | 4.7 | 77 |
| No limit and no "busy" in the node | 31.1 (33.5) | 29.5 (30.6) | 143 | 0.4 (2.1) | 71 |
| No duplicates of calls that progress | 21.1 (21.3) | 22.5 (22.8) | 143 | 3.2 | 68 |
| No limit for the client's own link | 20.8 (21.3) | 21.1 (22.3) | 143 | 2.0 (2.1) | 89 |
| No window per node | 21.5 (21.6) | 21.7 (23.4) | 143 | 0.4 (1.1) | 69 |

The *Drop* column varies because its duplicates about equal the budget. Without the limit for the client's own link, puts also failed on uplinks below 5 Mbit/s. The window gains nothing in these columns,
because a process has only a few calls per node there. It is kept for long queues: a call that has been sent can be neither
promoted nor moved for free. In the prototype, a fixed window made 8 workers on slow links 2.8 times as slow.

## Wrong guesses

**Foreground reads need no limit in the node.** The first version let TCP share the link between them, so that slow readers could
not occupy the node's permits. With 32 processes and 32 MiB segments it took 1.33 times the links' time. With a limit it takes
1.04 times. Slow readers are handled by a probe instead: one transfer per 5 s may exceed the limit, and raises it if it is fast.

**Hedge when a call is overdue.** When every node is slow, every call is overdue. With 8 MiB segments, 32 cold processes moved 1.16 to
1.19 times the useful bytes. A smaller initial budget gave 1.11 to 1.14, and a smaller initial window gained nothing. Waiting until half
of the session's calls are answered gave 1.04 to 1.06. That short run still takes 1.3 to 1.7 times the links' time in the
foreground, because every range is requested before any estimate exists.

**A silent call does not use the link.** The first version released the permit of a put after 3 s of silence, for frozen nodes. It
passed in simulation. On sockets, 0 of 84 puts succeeded over 5 Mbit/s: buffers took most of each piece at once, the put fell silent,
and further puts started. The expected silence now follows the link's measured share. The same 16 MiB then took 75 s where the link
needs 74, with nodes of the first release.

**Rate times concurrency is the link's rate.** That holds under fair sharing. Behind a deep FIFO queue the first transfer of a burst
has the whole link, and the limit rose too far. It now rises to what the one transfer proves, or by one.

**A limit on calls is enough for a slow uplink.** A large upload took tickets for as many segments as fit in memory, which would
expire while they share the link. Segments now start only while the backlog is below 2 minutes.

**Committing after 2 s without a quorum is safe.** On an overloaded machine a segment was committed with 36 pieces. An upload now
gives up early only on stragglers, and waits at least 20 s for other puts.

**Audits should bypass the scheduler**, since a wait in our queue must not count against a node. The timeout now counts only the dial
and the time after the request is sent, which removes the objection.

**An unmeasured node is as fast as the typical one.** After its quorum, an upload waits for the puts that were predicted to be as fast.
Among 80 targets there was usually one distant node without an estimate, so 32 MiB uploads spent the whole 100 ms: 460 ms through
a gateway. Giving such a prediction two more round trips changed nothing: 460 ms again. Using the upper quartile of the predictions
gained nothing either, and made kilobyte uploads commit at 60 pieces. Distant nodes were predicted at 275 ms instead of 620. A likely cause
is that a handshake through a proxy takes two round trips, so that a first short put seems to take no time; ignoring such samples
showed no gain on a loaded machine. The grace period of large pieces is now simply a quarter as long.

## Memory

A slow upload used to be cut into a short segment when others needed its memory, and customers pay per segment. Reserving block by
block would deadlock once all uploads hold partial segments. A slow segment therefore moves to an encrypted temporary file. A new
upload without free memory starts there, and waits for memory only after 1 MiB shows that it is fast.

A reader requests 32 MiB at once, because growing from one window would cost a round trip per doubling. It takes no more read-ahead
than stays free, so slow readers cannot exhaust the budget.

## Real links

Loss, congestion control and the seeks that ranges cost a hard disk are in [Real TCP](real-tcp.md).

## The rules in detail

| Term | Meaning |
|---|---|
| Range | Up to 32 consecutive shares of a piece, 128 KiB. Any 29 holders can serve a range, and the choice differs from range to range |
| Call | One request of the piece protocol to one node: a range, a whole piece to store, or up to 512 small pieces |
| Window | The calls that one process has in flight to one node in one direction |
| Foreground | Customer traffic, share audits and urgent repair. Other repair, exits and verification are **background** |
| Stalled | A node that has made no progress for several times as long as the other nodes of the same transfer took, and for at least 250 ms |

### In the client, gateway or worker

The scheduler estimates each node's round trip, and its rate in each direction. A window holds what the node transfers in one round
trip plus 100 ms. Further calls wait in a queue for that node. Calls of up to 16 KiB have a window of their own, and
background calls do not count against foreground ones.

Each range is requested from the holders that are predicted to deliver it first, and is verified against the segment root.
Speed never decides which node stores a piece, only when the piece is sent.

| Event | Reaction |
|---|---|
| A queued read falls behind | It moves to another holder. |
| A read in flight falls behind | Another holder is asked too, if that is predicted to take half the time. Such duplicates are limited to 5% of the bytes. |
| A customer's read has been dialing for 50 ms | A [spare holder](transfer-tails.md#spare-dials) is dialed. |
| A node is stalled | Its reads and writes also go to other nodes, outside that limit. |
| A read takes 8 times as long as most others, and at least 1 s, or 50 ms up to 16 KiB | Another holder is asked too, outside that limit. |
| A node fails or stalls | It is the last choice for 4 s, doubling up to a minute. |
| A node answers "busy" | It gets no call for 0.1 s, doubling up to 2 s. The read goes to the best holder, which may be the same one. |
| A connection moves no byte for 2 s | If a new connection to the node works, it replaces the old one and the calls are repeated. |
| A call is slow but progresses | It continues, for up to a minute plus 1 s per 2 KiB. |
| All nodes are slow together | The process's own link is the limit. It reduces the calls in flight until each gets 64 KiB/s, or 32 KiB/s in the foreground. |

An audit's timeout counts only the time of the node, never a wait in these queues.

An upload sends 2.76 times the object's bytes, and each segment must be sent within three quarters of `upload.commit_timeout`.
A client therefore starts only as many segments as its uplink carries in 2 minutes, and at least one.

### In the node

Many processes read from a node at once, and only the node knows their total load, so it divides its own link among them.
It keeps about 32 KiB unsent in each socket, so that a small response can pass a large one.

| Response | Starts | Refused as "busy" after |
|---|---|---|
| Up to 64 KiB | At once | |
| Larger, foreground | While each response in progress gets 32 KiB/s | 1.25 s |
| Larger, background | While each gets 64 KiB/s, and no foreground response waits | 0.75 s |

One connection has at most two larger responses of each priority in progress. Its further requests wait for those, so a slow or frozen
reader cannot make the node busy for others. The node also [divides its permits between subnets](node-fairness.md).

Under the owner's `send_limit`, responses above 16 KiB also wait for their share of that rate, for the same times.

Gateways and workers report how a node serves them, which decides its service score. Other readers report nothing,
so their load could make an honest node look slow. Their orders are therefore marked as *unreported*. While they leave the gateways and
workers less than 96 KiB/s together, the node answers them "busy". Once that has delayed a gateway or worker by 2 s, the node also
limits them to a quarter of its link for 5 minutes. These rates suit the default `service.minimum_rate`.

Nodes of release a299222 serve the same calls, without this sharing.
