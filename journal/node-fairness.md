# Sharing a node between clients

**Decision.** A node identifies a client by its subnet, a /24 or a /64, and divides its link permits, its memory and its connections between clients.

## Problem

Every limit applied per connection. Four connections that stopped reading held all initial permits of the link, two held all memory for responses, and
a client with 4,096 active connections excluded all others. Any customer has the orders for that.

| Resource | Rule |
|---|---|
| Link permits | The waiting client with the fewest goes first. For a client without one, each other client counts as one transfer. |
| Memory | `fairshare.Semaphore`, as in the [gateway](gateway-fairness.md): a client gets about three quarters of what the others leave. |
| Connections | At the limit, the client with the most loses one. An active connection closes only for a client that has at least two fewer. |

## Options that were not built

- **The two transfers of a connection, applied per subnet.** Gateways and workers often share an address, and a frozen one would block the others for 15 s.
- **`fairshare.Semaphore` for the permits too.** Their number follows the link and can be 2, and a reserve would leave a slow link idle.
- **The account as the identity.** Orders do not name it, and a node should not learn it.

## Measurements

Forty `nimbara cat` processes, patched to dial from another loopback subnet and to read 4 KiB/s per connection, read one 32 MiB object from a local cluster
of 84 nodes. An ordinary `nimbara cat` of it then took 4.0, 9.7 and 4.3 s before, and 0.56, 0.24 and 0.32 s after, in alternating runs.

Thirty-two processes on simulated slow links took 20.6 to 22.2 s as separate clients, and 21.1 and 22.4 s as one. Inside one cluster, a saturated
node's kilobyte put took 56.1 µs instead of 55.1.

## Limits

Clients of one subnet have only the limits per connection between them. Each further subnet of one client takes three quarters of the remaining memory,
so about five exhaust a budget. TCP still divides the link by connection among the responses of up to 64 KiB, which need no permit.
