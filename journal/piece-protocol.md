# Piece protocol

**Decision.** Pieces travel in small frames over one multiplexed TLS connection per node, because gRPC cost three to six times the CPU.
The [transfer scheduler](transfer-scheduler.md) later added flow control, with the same wire format.

## Problem

A 29 KiB upload makes 80 calls and a download 29, each with about 1.3 KB, to processes that are mostly asleep.
The cost is system calls and thread wake-ups. Bare framed TLS had been measured at 21-28 µs (client) plus 36-54 µs (node)
per piece. The same connection must also carry 2.3 MB pieces, and a frozen node must block nobody.

## Measurement

`BenchmarkGet` in internal/rpc/piecerpc: 100 node processes with GOMAXPROCS=2, one client with 16, 8 concurrent 29-way reads of
1,312 bytes over loopback TLS. The nodes answer from memory, without an order check or a disk. CPU is from /proc.
The 32-core machine was shared. Series A ran at load 1-2 (once), B at up to 7 and C at about 90 (three alternating runs each).

| Variant | Series | Client µs/piece | Node µs/piece |
|---|---|---|---|
| gRPC unary, a goroutine per call | A | 125 | 248 |
| Framed, a handler goroutine per request | A | 47 | 127 |
| Framed, handler on the reading goroutine | A | 49 | 84 |
| The same, nodes with GOMAXPROCS=1 | A | 45 | 80 |
| Handler on the reading goroutine | B | 44, 47, 58 | 80, 86, 109 |
| The same with raw system calls (**chosen**) | B | 58, 62, 54 | 54, 63, 49 |
| Handler goroutine, ordinary system calls | B | 49, 50, 58 | 131, 137, 159 |
| Handler goroutine, raw system calls | B | 54, 56, 48 | 100, 103, 87 |
| One read at a time, ordinary system calls | B | 103, 118, 95 | 175, 209, 160 |
| One read at a time, raw system calls | B | 96, 111, 86 | 83, 98, 68 |
| gRPC | C | 153, 154, 155 | 316, 310, 310 |
| Chosen | C | 43, 53, 54 | 56, 51, 50 |
| Chosen, but ordinary reads at the client | C | 53, 54, 54 | 50, 52, 48 |
| Chosen, 32 pieces per request | C | 3.1, 3.1, 3.1 | 6.0, 6.1, 6.2 |

In series A gRPC moved 66,000 pieces a second and the framed variants 134,000-169,000. A 2.3 MB piece cost 1.8 ms at the client
and 2.9 ms at the node, at 11.6 GB/s in total.

The node is at the earlier floor, and the client is at twice it. In a client profile 51% of the samples are inside system calls
(44% in the one write per call, which on loopback includes delivery and the node's wake-up), 18% in the scheduler and 3% in
allocation. The floor program was not available for a run on the same day, so it is unknown how much of the gap is the machine.
The remaining lever is fewer writes and wake-ups per piece, which batching gives.

## Decisions

- **No goroutine per call or writer.** `Start` encrypts and writes a small request on the caller's goroutine with a non-blocking
  write. A goroutine exists only while a socket is full or a large message is queued. TLS writes into a buffer, so up to 128 KiB
  cost one system call.
- **Handler on the reading goroutine** saves a third of the node's CPU by itself. It is opt-in (`InlineHandler`), because a handler
  that waits there would stall the connection. A watchdog that hands the connection to a new reader was considered and not built:
  arming its timer wakes a thread, which is the cost to be avoided.
- **Raw system calls** on the non-blocking socket save another 30 µs, and half when the node is idle between requests. The
  explanation, from reading the runtime, is that an ordinary call wakes the sleeping monitor thread. A handler that makes an ordinary
  `pread` would pay that again; this benchmark does not cover it. Series B suggested that raw calls cost the client 10 µs; series C
  did not confirm it for reads, so both sides use one path.
- **Wrong guess:** GOMAXPROCS=1 on nodes was expected to remove most wake-ups. With the inline handler it gains about 5%.
- **Cancel frames of small calls wait for the next request.** A hedged download would otherwise pay a write and a wake-up to stop
  work that is already done. Not measured separately.
- **Payloads are copied into the batch under the sender's mutex.** That is one more copy, but a canceled call's buffers are free
  at once, and a frozen node holds one batch instead of a queue of pieces.
- **One fragmented message at a time** per direction bounds the receiver to one partial buffer. Small messages pass between its frames.
- **A dial holds its slot for at most 50 ms.** With a plain semaphore, 3,000 frozen nodes would hold all 256 slots for their timeouts.
- **No per-chunk throttle for repair.** A paused message would block the other large messages of its connection.

A test found that a closing server answered its canceled handlers with refusals, so clients saw "busy" instead of retrying.

## Memory

An idle connection, both ends and a pool of its own included, held 36 KB of heap and stack after small pieces and 110 KB after 1 MiB
pieces. The protocol keeps no buffer when idle; the growth is presumably the input buffers of crypto/tls, which never shrink.
So a node with several hundred idle connections that carried large pieces exceeds 8 MiB until they time out.

## Orders

HMAC-SHA-256 is computed on the stack, without allocation: 0.54 µs per order across 20,000 cached keys and 0.42 µs per receipt, about
77 µs per upload. Cached hash states would save two of four or five compressions, but crypto/hmac keeps them in mutable heap objects.

## Limits and timeouts in detail

| Limit | Value | Beyond it |
|---|---|---|
| Message | 8 MiB, 1,024 items | The connection closes. A get item that does not fit has status 8. |
| Proof or path | 32 KiB | The connection closes. |
| Unanswered calls per connection | 1,024 | The client fails the call as busy; the node closes the connection. |
| Node memory for messages | 256 MiB, [divided between subnets](node-fairness.md); one connection's responses use at most 64 MiB | Refusal, or status 10, after 2 s. |
| Requests whose first order is not valid | 16 MiB of that memory | Refusal after 2 s. |
| Connections to a node | 4,096, or half of its descriptor limit | The subnet with the most connections [loses one](node-fairness.md), or the new one closes. |
| Handshake | 10 s at the node, 5 s at the client | The connection closes. |
| Request in transit | 15 s per frame; 15 s plus 1 s per 4 KiB per message | The node closes the connection. A response has no minimum rate. |
| A peer that accepts no bytes | 15 s | The connection closes. |
| Idle connection | 10 min at the node, 5 min at the client | The connection closes. A gateway or worker keeps a retained connection open with a cancel frame. |
| Unanswered calls without any received or accepted byte | 2 s | The client tries a second handshake. If that succeeds, it repeats the calls on a new connection. |
| The same | 30 s; the Go client uses its node timeout | The client closes the connection, and the calls time out. |
| Connections of a client | Three quarters of its descriptor limit | An idle connection that was not used recently closes. Retained ones, at most 90% of this limit, close last. |
| Concurrent dials | 256; a dial counts for at most 50 ms | Further dials wait. A failed dial is remembered for 500 ms. |

A large put extends both timeouts for unanswered calls by up to 40 s, because the buffers of a slow path hide its progress.

Among messages longer than one frame, foreground messages go first, and every fourth turn belongs to background messages.
