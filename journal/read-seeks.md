# One seek for a piece

**Decision.** A get says how much more of the piece its reader will request, and the node prefetches that into the page cache. While the nodes report seek times, the ranges of a segment
stay with at most 34 holders, unless one of those is clearly worse. Ranges remain the unit of flow control.

## Problem

Each 128 KiB range went to whichever holders were predicted fastest, and a range costs a hard disk two seeks: one for the record's hashes and one for the data. A 32 MiB download took 174 to 380
seeks on [the disk model](disk-model.md), where 29 suffice.

## Options

| Option | Verdict |
|---|---|
| Request whole pieces | Not built. [Ranges](transfer-scheduler.md#each-mechanism-by-itself) made a download on uneven links 8 times as fast, and bound a gateway's memory |
| The node prefetches at the second range | Not built. It takes two seeks a piece, so at least 58 |
| A flag for "the whole piece" | Not built. S3 tools download in ranges of 8 MiB, a quarter of a piece |
| **A count of further ranges, in 4 bits of the frame** | Chosen. A short range has none, and reads only itself |

A node could neglect the requests that challenges never make. So a piece challenge draws its read-ahead from those of a short, a partial and a whole download.

A further holder costs 10 ms in the ranking up to the 34th. Beyond that it must gain 200 ms plus the time for its whole piece. That does not apply on links that never reached 8 Mbit/s,
whose disks are idle and which need every holder's bandwidth.

## Measurements

**Emulated disks, one run a cell, on 5 cores of a loaded machine.** Objects have 32 MiB, and the commands are those of [the disk model](disk-model.md#baselines-of-ad2f78fe). Times are medians.

| | Before | After |
|---|---|---|
| A lone GET on `internet` links: seeks; MB read; ms | 186; 35; 149 | **33**; 39; 192 |
| The same without the disk model, ms | 123 | 123 |
| 4 GETs at once from 80 nodes on loopback: seeks; MB; disk-seconds | 335; 41; 3.6 | **35**; 42; 0.6 |
| A repair: seeks of its reads; MB read; disk-seconds with its writes | 229; 38; 3.7 | **44**; 42; 1.9 |

A lone GET from hard disks is 29% slower, because 34 holders have less bandwidth than 55. Repair misses the target of 40 seeks, with 44 to 55 over several runs: it used 34 to 60 holders a segment,
probably because nodes that are busy with its puts refuse or delay reads. Both read up to 1.25 times the bytes, where the target is 1.2.

**The prefetch needs a cache that holds the pieces in progress.** The model's default is 4 MiB. With 32 GETs at once from 80 nodes, each has 16 MB in progress, and evicts it before it is sent. On
32 idle cores, in three alternating runs, that took 259 seeks and 87 MB a GET instead of 381 and 45, and the rate rose only from 19.2 to 23.2 a second. A real node's cache is far larger.

## Wrong guesses

- **A fixed penalty keeps the holders.** Under saturation every estimate grows past 200 ms, so the penalty now grows with the time for a piece. Lower penalties and a limit of 38 holders gave 45 to 48
  seeks instead of 42, and gained 6 to 13 ms.
- **Every range should carry the read-ahead.** With a small cache the node read the piece again for each: 129 MB a GET.
- **Only the first request should.** That gave 50 seeks instead of 37, presumably because it is often moved before it is sent. Requests now carry it until one has been served.
- **The client can infer seeks from the time to the first byte** (7dfdcded). It found them on emulated links without disks, and a lone GET took 182 ms instead of 132 on 32 idle cores. The node now states it in the response.
