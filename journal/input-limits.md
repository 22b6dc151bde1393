# Limits on untrusted input

**Decision.** A coordinator has one port, with separate gRPC servers and limits for customers, nodes and cluster processes. At a shared
limit it closes connections of the source that uses the most.

Figures are from one run each of `TestBadInputIsRefused` (1 coordinator, 42 nodes, loopback) on a shared machine with a load
average near 200. Sizes are meaningful there; times are not.

## The coordinator had one set of limits

Every TLS client got 64 MiB messages, 4,096 streams with 4 MiB windows, no timeout and no connection limit. An access key is
checked by the handler, which runs after the whole message is buffered and decoded.

| Request without a credential | Before | After |
|---|---|---|
| 256 requests of 4 MiB that lack their last byte | Live heap 10 to 1,040 MiB, still held when the run stopped at 25 s | 10 to 282 MiB (290 in a second run); all closed within 17 s |
| One request of 4 MiB with 2 million empty list elements | Peak resident size 48 to 204 MiB | 58 to 81 MiB, refused |

Options:

1. **A second port.** Rejected without a measurement: every configuration, join token and firewall rule names one port.
2. **Limits in the tap or an interceptor.** gRPC's message size and stream count belong to a server, and an interceptor sees
   only complete messages. Reserving the worst case for each request admits 64 requests in 256 MiB.
3. **Three gRPC servers behind one handshake, with accounting from HTTP/2 frame headers.** Chosen. A request is charged from its
   HEADERS frame until its last frame is written, which also covers a response that the client does not read.
   `BenchmarkRequest` (2 KB each way) shows 5 allocations and 2.1 KB more for a metered request. Its times, 183 to 261 µs
   against 239 to 279 µs unmetered, show only the noise of the machine. Gateways, workers and coordinators are not metered.

Decisions within that design:

- **Evict instead of refusing.** Refusing new work at the limit hands the whole budget to whoever arrived first and stalled.
  The source that uses most loses connections instead, and the router already retries a lost connection.
- **No fixed limit per address.** Thousands of nodes can share an address, in a local cluster or behind a NAT. Shares by source
  matter only once a limit is reached.
- **A self-signed certificate proves nothing.** Its connection counts as public until the key has joined.
- **Filters are not charged.** A whole fleet fetches them at once, and eviction would hit honest nodes. The first version relied on
  the response timeout, but a node that reads one byte a minute never reaches it. 8 connections of 8 streams now bound each node.

Not measured: the limits at 100,000 connections, and the cost of one eviction there, which sorts the pool.

## Bugs

| Bug | Cause | Fix | Test |
|---|---|---|---|
| Unbounded coordinator memory | Above | `internal/coordinator/grpcserver` | `CoordinatorFlood` |
| A request decodes to about 40 times its size | An empty list element has 2 bytes and becomes a struct; counts were checked after decoding | Count elements on the wire first | `TestMessageLimitsDependOnIdentity` |
| An oversized message gave an untyped error | gRPC's own refusal has no reason detail | `rpcerror.FromStatus` maps its code | The same |
| A client without an order could make a node refuse all large puts as busy | Memory was reserved for the declared size before any order was read; 12 messages of 8 MiB fill that budget | Check the first order before reserving; other requests share 16 MiB | `NodeFlood` |
| 16 unsigned, stalled requests made a gateway answer every XML request with 503 | 4 MiB was reserved for the declared size, and each byte renewed the timeout | Reserve as bytes arrive, exempt 16 KiB, limit the total time | `GatewayFlood` |
| A Raft log header with its last index below its base index could load | The entry count wrapped around | Refuse it as corrupt | `FuzzLogLoad` |
| A delayed clear could undo a later lost mark | Both name only holder and generation | Below | `TestDelayedClearDoesNotUndoALaterMark` |
| A bucket deleted during a backup left charged, unlistable segments | Shards are dumped before the control group | The restore purges buckets that the control group lacks | `TestPurgeDeletedBucketsKeepsOnlyExistingBuckets` |

The three flood tests fail against programs built without these fixes. The tests of roles, accounts, nodes, orders, receipts and
tickets found no defect. `TestCollectionBetweenSamplingAndVerdictCostsNoReputation` fails if filters are also sent to a node that
owes an audit. Each of the 32 Fuzz tests ran for 10 s (4,000 to 410,000 inputs where counted) without a failure; the log header
above was found by an explicit seed input.

## Delayed clears

- Raising the generation on a clear stops a repeated clear, but not one that arrives after a second mark, and it makes the
  marks of owed challenges miss the slot.
- A time of the last mark needs a row per slot, deleted with every segment, and a shard time from before the proof.
- Chosen: two spare bits in the record's flags. Once a slot is marked while already lost, or after any clear in the segment, the
  segment accepts no more clears. The error is on the safe side: a good piece stays lost until a repair replaces it. Under the
  brake a debt fails repeatedly, so it now marks its slot only once.

## Still open

A node's and a gateway's limits are not divided by source. A customer with valid orders can still stall puts, and a client that
really sends 64 MiB a minute can still cause `SlowDown` for XML bodies above 16 KiB.

## The coordinator's limits in detail

These limits apply to each connection. A *cluster process* is any client with a role certificate.

| Limit | Customer | Node | Cluster process | Beyond it |
|---|---|---|---|---|
| Request message | 4 MiB | 64 KiB | 64 MiB | `RESOURCE_EXHAUSTED`, decided on the declared length |
| List and map elements in a unary request | 16,384 | 16,384 | none | `RESOURCE_EXHAUSTED`, before decoding |
| Requests in progress per connection | 1,024 | 8 | 4,096 | The client waits. |
| Request headers | 16 KiB | 16 KiB | 16 KiB | The request is reset. |
| Time to send a request | 15 s | 15 s | none | The connection closes. |
| Time without a byte of the response | 2 min | 2 min | none | The connection closes. |
| TLS handshake | 32 KiB, 15 s | 32 KiB, 15 s | 32 KiB, 15 s | The connection closes. |

All connections share the next limits. D is the process's limit on open files, which the systemd units set to 1,048,576.

| Limit | Value |
|---|---|
| Connections in the TLS handshake | 8,192, or D/8 if lower |
| Connections of customers, and of nodes that have not joined | 16,384, or D/8 if lower |
| Connections of nodes that have joined | 262,144, or 5D/8 if lower; 8 for one node |
| Requests and unary responses in progress, of customers and nodes | 256 MiB, counting 8 KiB more for each request |

A *source* is a node that has joined, or else an IPv4 /24 or IPv6 /64. When a shared limit is exceeded, the coordinator closes
connections of the source that uses the most, until a sixteenth of the limit is free. Clients see `UNAVAILABLE` and retry.
`nimbara_coordinator_closed_connections_total` counts these closures by limit. A cluster process counts toward these limits
only during its handshake.

A node's [serial connection](coordinator-cost.md#second-round) counts like its others. It carries one heartbeat at a time, of at most
4 KiB, which must arrive and be answered within 15 s. Its memory is not metered, and a closure for those two limits is not counted.

Each coordinator also limits these rates.

| Rate | Value |
|---|---|
| Requests of an account | Set per account; see Accounts |
| Bucket creations and deletions of an account | 50 a second |
| Pieces that an account reports as bad | 20 a second |
| Heartbeats of a node | 10 a second |
| Exit, status and damage calls of a node | 5 a second, with 1,024 pieces in a report |
| Downloads of a garbage collection filter by a node | One at a time |
| Failed joins from a subnet | 2 a second |

## The gateway's limits in detail

A gateway accepts 4,096 connections and runs 12 copies at a time. A request waits up to 20 s for memory. Of each resource, one account gets
at most three quarters of what the others leave, and less when little is left. A limit on open files below 16,384 lowers the connections
to a quarter of it. When all are in use, a new one replaces the oldest idle one of the account, or else the address, with the most.
Listings that clients have yet to read take at most 6% of `memory_limit`. XML bodies above 16 KiB
share 64 MiB. Requests beyond these limits get `SlowDown`. A slow but steady transfer keeps its memory until it ends.
