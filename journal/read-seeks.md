# One seek for a piece

**Decision.** A get says how much more of the piece its reader will request. A node with a hard disk reads all of that at once into its own memory, and holds it until it is served. While the nodes report seek
times, a reader assigns all ranges of a segment to 29 to 38 holders beforehand, and leaves a holder only if it is clearly worse. Ranges remain the unit of flow control.

## Problem

Each 128 KiB range went to whichever holders were predicted fastest, and a range costs a hard disk two seeks: one for the record's hashes and one for the data. A 32 MiB download took 174 to 380
seeks on [the disk model](disk-model.md), where 29 suffice. With the transfer of its bytes, the floor is 0.52 disk-seconds.

## The request

| Option | Verdict |
|---|---|
| Request whole pieces | Not built. [Ranges](transfer-scheduler.md#each-mechanism-by-itself) made a download on uneven links 8 times as fast, and bound a gateway's memory |
| The node reads ahead at the second range | Not built. It takes two seeks a piece, so at least 58 |
| A flag for "the whole piece" | Not built. S3 tools download in ranges of 8 MiB, a quarter of a piece |
| **A count of further ranges, in 4 bits of the frame** | Chosen. A short range has none, and reads only itself, or at most four times as much to pass from the hashes to its data |

A node could neglect the requests that challenges never make. So a piece challenge draws its read-ahead from those of a short, a partial and a whole download.

## Where the node keeps it

The first design (7dfdcded, until 95eaa482) prefetched into the page cache. With 32 downloads from 80 nodes, each node has 16 MB in progress, and the model's cache of 4 MiB evicted it before it was sent: 259 seeks
and 87 MB a download. With a cache of 256 KiB even a lone one took 586 seeks and 306 MB. Most real caches are larger, but nothing reserves them, and the hint does nothing on other systems than Linux.

The node now holds up to 64 MiB of *extents*. That alone gave 39 seeks for the 32 downloads.

- An extent counts until its last reader closes. The first version forgot those that it had dropped, and a handler keeps its reader for up to 2 s while it waits for the memory of its
  response: by calculation, 300 MB of a hard disk's reads. While readers hold the whole limit, further ones now read only their own range.
- An extent is dropped once it has served as many bytes as it holds. It is no cache: 64 MiB would hold a benchmark's whole store, and hide every seek.
- Handlers start in any order, and Go runs the last one first. So the ranges that arrive before the read starts extend one extent.
- A node whose uncached reads take under half as long as a hard disk's creates none. It reads only what it sends, where the prefetch read a whole piece for each range's holder.
- On a real ext4, 40 pieces that were read as interleaved ranges took 46 seeks and 47 MB, which is their size. The read follows an `fadvise`, without which Linux [doubles it](disk-model.md#comparison-with-ext4).

## Which holders

The first design ranked the holders for each range, and charged a penalty from the 35th on. Each read its whole piece, so 34 was the limit for 1.2 times the bytes, and the first ranges chose them by latency.
A lone download was 29% slower than with 55 holders.

The plan starts with the 29 that would finish a whole piece first. It adds holders, each of which takes ranges from the latest ones, and keeps the number with the least product of completion time and seeks. Equal holders
therefore stay 29. The hashes are at the start of a piece, so a holder costs the bytes up to its last range. The holders with the fewest ranges get the earliest, and an extra one reads half a piece on average.

Links that never reached 8 Mbit/s are exempt. Their disks are idle, and a download needs every holder's bandwidth.

## Leaving the plan

The plan alone changed little under saturation. A holder looks very slow while its disk reads the piece, so each download moved 300 unsent calls, and every new holder read its piece again. The rows add to each other,
and are single runs on 5 loaded cores, with disks that were slowed so that those cores could saturate them.

| Rule | 32 downloads, disks 4 times slower: seeks; MB | Repair by 4 workers, 8 times slower: seeks; MB |
|---|---|---|
| Unsent calls move by the forecast | 39; 42 | |
| They must first be twice as late as the served ones | 39; 42 | |
| First attempts follow the plan without a ranking | 36; 39 | |
| Instead of lateness, judge by the link's usual rate (rejected) | 35; 37 | 52 to 59; 59 to 66 |
| **A customer's call must be late, and any other must trickle** | | **34; 40** |

A stalled or failing holder, and one at an eighth of the typical rate, still loses its calls at once. The cost is that repair waits up to 2.5 s for a holder that has just become slow, where a customer waits 0.35 s.

## Results

These are three alternating runs with **emulated disks**, on 32 idle cores. 1c0216e0 added the model, and reads as ad2f78fe does. [Performance](../docs/performance.md#hard-disks) has the commands. Seeks are those of reads.

| Objects of 32 MiB | 1c0216e0 | da06d35e |
|---|---|---|
| 32 downloads from 80 nodes, per second | 19.2, 19.1, 18.9 | **73.8, 80.1, 82.0** |
| Their seeks; MB read; disks busy | 380 to 385; 45; 98% | 31 to 32; 36; 51 to 56% |
| Repairs a second, by 8 workers on disks that are 4 times slower | 4.45, 4.44, 4.36 | **15.4, 15.3, 14.6** |
| Their seeks; MB read; disks busy | 331 to 334; 43; 96% | 34, 37, 32; 39, 42, 37; 86 to 90% |
| Their flushes | 42 | 20 to 25 |
| A lone download on `internet` links, median ms | 162, 160, 159 | 184, 168, 181 |

The 32 downloads no longer saturate the disks. At 0.56 disk-seconds each, that would take 140 a second.

**Repair's gain depends on its writes.** A lone put costs two seeks and two flushes, so 24 of them take 1.15 s, twice as long as the reads. They share a sync only if several reach a node together, and a worker keeps about one
in flight there. With one worker, a repair therefore takes 1.73 disk-seconds against 3.9, which is 2.3 times better, not 3. A deeper window for busy disks was not built: one worker cannot saturate the disks of a real fleet.

**The lone download** was slow because a distant holder without a rate sample counted as typical, and got a whole piece. The plan now adds two round trips for such a holder. These runs alternated on 5 loaded cores, with a cache of
1 MiB. The default cache flatters a lone download by about 4 seeks, because a rarely used holder keeps its piece.

| | 1c0216e0 | da06d35e | With the two round trips |
|---|---|---|---|
| Median, ms | 159, 158, 157 | 159, 180, 184 | 137, 147, 187 |
| Slowest, ms | 289, 180, 239 | 593, 359, 525 | 303, 240, 285 |
| Downloads a second | 5.5, 5.6, 5.7 | 4.9, 4.9, 4.7 | 5.4, 5.5, 4.9 |
| Seeks; MB read | 207 to 213; 37 | 35 to 37; 41 to 42 | 32, 37, 37; 38, 41, 42 |

On such uneven links the extra holders and the duplicates read up to 1.26 times the bytes, which **misses** the target of 1.2. Fewer extra holders would meet it, and make the download slower.

Other transfers did not get slower. These runs alternated on 5 loaded cores, and compare 95eaa482 with its parent.

| Median, ms | Before | After |
|---|---|---|
| 8 downloads on loopback, without the disk model | 299, 284, 253 | 290, 264, 247 |
| A lone one on `internet` links, without it | 121, 121, 118 | 131, 125, 121 |
| A lone one on `random` links, with it | 631, 673, 571 | 617, 546, 526 |

## The bytes of repair

One of those repair storms read 1.27 times its bytes. With disks that are 8 times slower, 4 workers and 60 segments, every run did. The plans were not the cause: they had 30.6 holders and 1.03 times the bytes.
A trace of the nodes' requests and of each moved call showed two others.

- **Ranges arrive out of order,** because each call starts on its own goroutine. A read for range 1 starts at the hashes and so contains range 0, but the extent did not count that as covered. Range 0 then read the piece again.
- **Saturated disks still looked like slow links,** which are exempt from the plan. One fast call disproves a slow link, but under saturation no call is fast. Of 1,976 moved ranges, 1,812 had that reason, and each new
  holder read its whole piece for a few of them. A link is now slow only if its responses also arrive slowly once they have begun. That rate is a mean and not a peak, since a retransmission delivers one response at once.

| Three runs each, alternating | MB read for a repair | Over its bytes | Seeks of reads |
|---|---|---|---|
| Before | 44.2, 45.5, 41.9 | 1.32 (1.36) | 37, 39, 36 |
| An extent covers all that it has read | 40.4, 41.1, 41.2 | 1.22 (1.23) | 35, 35, 36 |
| **Also, the rate of responses** | 37.4, 37.5, 37.2 | **1.11** (1.12) | 32, 32, 32 |

A node's first background responses are slow until its pacer has found the link's rate, so a new worker still takes links with long round trips for slow during its first calls.

## Wrong guesses

- **The scrub inflates the bytes of repair,** because its first step falls into the benchmark. Without it, a repair read 43.3 MB instead of 43.6 and 42.9.
- **A fixed penalty keeps the holders.** Under saturation every estimate grows past it. A factor of 2 or 4 did not help either, and neither did ignoring a short suspicion of the holder.
- **The link's rate tells a slow link from a busy disk.** Saturated disks made links look slow, which spread the reads and saturated them further. One fast call now disproves it, and so do [fast responses](#the-bytes-of-repair).
- **Only the first request should carry the read-ahead.** That was right for the page cache, where repeating it read 129 MB a download. An extent may end before its reader does, so every range carries it now.
- **The client can infer seeks from the time to the first byte** (7dfdcded). It found them on emulated links without disks, and a lone download took 182 ms instead of 132. The node now states it in the response.
- **Repair used too many holders, with 44 to 55 seeks.** About 10 of those were audits, which the meter counts too.
- **15 seeks a download.** The benchmark read its objects in the order of their uploads, so each head was already at the next piece. It now shuffles them.
