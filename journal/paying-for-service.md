# Paying for service

**Decision.** A gateway meters a stripe when the client's TCP acknowledges its first byte, and credits the 29 nodes and charges the account in one step. Each
report is one replicated command, deduplicated by incarnation and sequence. Half of the pay is held, up to the repair cost of the peak holdings.

## Problem

Nodes earned nothing for serving, so throttling was free, and a node that vanished kept all of its pay.

## What to count

| Option | Defect |
|---|---|
| Pay verified reads, charge plaintext | A 1-byte read pays 118,784 bytes and costs 1. |
| Pay verified reads, charge delivered stripes | A client that disconnects after one byte has the 32 MiB of read-ahead paid, for the price of one stripe. |
| Pay and charge verified reads | Customers pay for our hedges, read-ahead and evicted windows. |
| Pay and charge delivered stripes | Nodes are not paid for the reads that we waste. Chosen. |

The first plan was the second row, because the service report already had each node's verified bytes. Those still feed the service score.
With the chosen rule the two sums are equal, which a test can check without tolerance. Recording a stripe takes 0.6 µs, or 1.3 µs with 32
contending goroutines (`BenchmarkRecordDelivery`, shared machine, including 29 random numbers), and allocates twice.

The Go client is untrusted, and so are the nodes. Charging it for each segment whose orders it receives would bill 64 MiB for a small range
read, and would not say which nodes to pay. It is not metered. That loses revenue, and needs orders bound to a range to fix.

## When a byte counts as delivered

The first version metered a chunk when the gateway read it for the response. Ten downloads that a client abandoned were then charged
28.4 MB, while 24.6 MB had reached the client's sockets (loopback, one run).

| Option | Defect |
|---|---|
| Charge nothing for an aborted response | Ask for more than you need and disconnect: every download is free. |
| Waive a fixed amount for the buffers | It must cover a send buffer of several MB, and every read up to that size is then free. |
| Meter a chunk once the client's TCP has acknowledged it | Unread bytes in the client's own receive buffer count. No server can see those. Chosen. |

The same ten downloads were then charged 21.2 MB for 24.8 MB received. The difference is the last one or two chunks of 256 KiB: above
TLS and the HTTP write buffer, only an upper bound of a chunk's position in the stream is known. Twelve complete downloads were metered
exactly (180,000,321 bytes), half of them with `Connection: close`. For those the gateway waits up to 2 s for the last acknowledgement,
or all small objects behind an HTTP/1.0 proxy would be free. A connection asks the kernel (`SIOCOUTQ`) twice a second, not per chunk.

## Counting once

- **Sum in the leader's memory until the interval.** A failover loses up to 15 minutes of every node's traffic. Not built.
- **Add each report to the entries.** 20,000 row writes per gateway every 5 s would be a worse stall than the interval's. Not built.
- **Add each report to pages of 512 counters**, which the interval drains. Chosen. A report of 20,000 nodes and 2,000 scattered accounts
  takes 6 to 12 ms to propose and apply (`BenchmarkRecordTraffic`, three runs, load average 70). That is about 0.2% of the control group
  per saturated gateway; beyond some 100 gateways, traffic should be reported less often than service.

Sequence numbers never expire, because a paused gateway may repeat a committed report at any time. A row has about 12 bytes per process start.

In `TestDownloadsAreMeteredOnceAcrossFailoversAndKilledGateways`, 104,000,001 bytes were received and metered across three failovers. A
gateway killed after 8,000,000 more lost all of those, and its successor's 7 bytes counted.

## Held pay

Repair reads 29 pieces to write 20 to 28, so a lost terabyte costs up to 1.45 TB of paid reads: 2.90 at the default price, hence the limit
of 3.00. The workers' own traffic is not in it. The limit follows the peak, because repair empties a failing node before its verdict.
Settling at the close of the period, not at the verdict, means that a disqualification overturned within the month needs no correction.

A payout that is negative or has no address is carried forward as a balance. Leaving it to the operator lost the pay of every node until
its owner set an address, and dropped the part of a deduction that exceeded one month's pay.

## Deleting an account

A client-side loop of deletes would stop with its caller and need a key. Instead one entry revokes the keys and puts each bucket into a
phase that the existing resume loop of bucket deletion drives. The account's record remains, without its name in the index, so that closed
statements keep their names.

A shard answers the removal only when it has no deletion timer left. Checking the bucket's object rows would not be enough: the segments
of a large object outlive its row. Purging 12,000 objects took 1.9 s (16 shards, shared machine, one run).
