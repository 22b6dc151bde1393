# A gateway with fewer connections than nodes

**Decision.** A gateway keeps connections to the nodes of its uploads, and spends the rest on the nodes that hold the most. A gateway with only a few thousand
descriptors still dials for most downloads in a fleet of 50,000.

## Problem

A download needs 29 of a segment's 60 to 80 holders, and each that has no connection costs a handshake: about 1.1 ms of the gateway, 0.9 ms of the node and two round
trips. So a gateway needs connections to the holders of about half of all pieces. It warmed a random prefix of the nodes that can take uploads, which omitted the
full ones, although those hold the most.

## Options

| Option | Verdict |
|---|---|
| **Warm the largest nodes** | Chosen. Nodes get equal shares of new pieces, so their data grows with their age, and the oldest third holds two thirds |
| Resume TLS sessions | Already done. It saves no CPU time, because TLS 1.3 repeats the key exchange |
| Gets without TLS, or over UDP | Not built. Shares are encrypted and verified, but orders could be replayed, an answer could no longer be blamed on its node, and owners forward only a TCP port |
| Placement groups, with each key routed to a gateway of its group | Not built. It needs a load balancer that knows the groups, and smaller groups lose more at once |
| Gateways read through peers that hold the connection | Not built. It is the only option that helps below about 10,000 descriptors, but gateways would have to know each other, and the bytes would cross two links |
| Fewer nodes for uploads, to leave more for downloads | Rejected. The 16 upload rings would cover the fleet unevenly |

The order only distinguishes factors of two, so gateways with different rings still spread their reads over equal nodes. A node can overstate its size, which gains it a
connection but no piece.

## Handshakes per download

These are **computed** with the production code that orders the nodes, for 50,000 nodes and 2,000 random segments. No cluster of that size ran. The sizes are either equal, or
exponential with the largest 5% full. Cells are before, then after, for 80 holders; those for 60 are in parentheses. The tenth of the pool that is not reserved is ignored.

| Descriptors | Equal nodes | Exponential sizes |
|---|---|---|
| 4,096 | 24.6, 24.6 (25.7, 25.7) | 25.3, 21.9 (26.2, 23.6) |
| 20,000 | 7.5, 7.4 (12.8, 12.8) | 11.0, **0.0** (15.4, **1.9**) |
| 32,768 | 0.1, 0.2 (3.0, 3.1) | 1.3, 0.0 (6.8, 0.0) |
| 65,536 | 0.0, 0.0 (0.0, 0.0) | 0.0, 0.0 (0.3, 0.3) |

The systemd unit grants 1,048,576 descriptors, with which a gateway keeps every connection that it uses, at up to 64 KiB each.
