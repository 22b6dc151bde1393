# The coordinator at 90 million segments

**Decision.** Coordinators scale by spreading shards over more machines, and [refuse overload](overload.md).
[The coordinator's cost](coordinator-cost.md) supersedes the request path and the figures of the first three rounds. [Fitness to lead](fitness-to-lead.md)
supersedes the balancing by count.

The question was what breaks only at the real size. docs/sizing.md has the results and the method. This entry has the
bottlenecks, what each fix gained by itself, and what is still open.

Two environments were used. The **shared machine** has 32 cores and ran at a load average of 60 to 500, so identical runs
differed up to threefold, and its latencies say nothing. The **cluster** had 40 virtual machines for 21 minutes.
The second round, [on the request path](#the-request-path), used 12 machines for 18 minutes and 37 for 47.
The third, [on kills and a possible regression](#third-round-kills-and-a-possible-regression), used 21 for 31 minutes.
The fourth, [with batched calls and 128 shards](#fourth-round-batched-calls-and-128-shards), used 35 for 25 minutes.

## Design of the benchmark

- 90 million commits at 4,000 a second take 6 hours, so each coordinator generates dumps of its shards and restores them:
  22.5 million objects in 145 to 277 s. Every record is a function of its index. Replicas therefore agree without copying,
  a client can verify any answer, and the number of injured segments is known without the checker's code.
- Records name nodes by alias, and aliases follow the order of joining. Registering nodes offline would have avoided that,
  but would not test joins. Nodes join region by region instead, and a wrong alias is an error.
- A listener per node would double the descriptors. 64 listeners each present the certificate of the node that is joining.

## First round: bottlenecks and fixes

| Bottleneck | How it showed | Fix | Gain by itself |
|---|---|---|---|
| Bloom filters were filled in row order, so each bit missed the cache and the TLB | On the cluster, about 4 of 48 passes finished in 8 minutes: some 800 ns a piece, or 80 minutes a cycle | Partition the pieces of 65,536 rows by node; hash a segment once. The bits are identical | 1 million segments, alternating: 73, 65, 64 s to 6.1, 5.8, 5.4 s (70 ns a piece). A whole cycle of 2 million segments under traffic: 123 to 18 s (one run each) |
| `admin at-risk` read one random block per object once a shard had any injury | 2 million objects did not finish in 45 s | One scan builds a sorted index, which the pages share | 8.9 s (one run). Its 632,000 objects equal the generator's count |
| Each epoch copied a pointer per node, in the control state and in every shard | 8% of allocated bytes during joins | Tables share pages of 256 nodes | One change among 100,000 nodes: 2.8, 4.3, 4.0 ms to 15, 26, 31 µs |
| Without cgo every block read is an allocation, and each collection marks thousands of connections | Two thirds of allocated bytes; the collector cost nearly as much as the scan | Let the heap grow by 3 GiB between collections | 6 coordinators, on, off, on: 0.73, 0.59, 0.74 million rows per CPU-second. Off and on again: p99 40 and 33 ms, 19.3 and 18.3 cores. It costs 2 to 3 GiB |
| 80 locked map lookups per request for node keys | 9% of a coordinator's CPU, twice the MACs themselves | Gather keys from an array by alias, without locks | 0.9% in the later profile. Begin, alternating: 287, 136, 158 µs to 57, 87, 150 µs |
| Audit samples were a million pointers per shard | A third of the scan's time, and work for every collection | Flat arrays | 209, 329, 265 ns a row to 208, 244, 205: within the noise. The effect on collections was not isolated |
| A 5 TiB completion decodes 81,920 records in one entry | Benchmark on Pebble | Count slots with dense facts | 342, 411, 333 ms to 261, 241, 246 ms, with a warm cache |
| Every heartbeat built the status of all groups under the Raft mutex | 21% of allocated bytes in one profile | Cache the addresses for 250 ms | Not measured by itself |
| A 32 KiB read buffer per node connection | 188 of 558 MB of the heap | 1 KiB | 31 KiB per connection, by calculation |
| The last nodes of an outage could be under 1% of the fleet, and then waited for the periodic scan | By reading the schedule: detection spreads over 6 s | For half an offline timeout after a large change, any change causes a scan | Removes a wait of up to one period, about 5 minutes at 90 million; covered by a test, not timed |

`admin nodes` took 0.4 s for 20,000 nodes and `admin status` 0.15 s, so neither was changed.

On the shared machine, the whole command with 2 million segments at 4,000 + 12,000 a second had no error and a p99 of 2.4 s,
a write stall of 5.5 s, and 0.44 million rows per CPU-second. At a quarter of that rate the stall was 1.1 s.

## First round: wrong guesses and failed measurements

- I expected the MACs to dominate a request and planned to cache HMAC midstates. They are 4% of a coordinator's CPU.
- My first profile came from a build with cgo, where Pebble's blocks are outside the Go heap. It hid the collector's cost.
- The comparison with the build before all fixes failed on the cluster: two coordinators were restarted before the killed
  process had released its port. So there is no end-to-end figure for the fixes together.
- One run of 6 coordinators at 6,000 + 18,000 had a p99 of 3.9 s. The benchmark was counting injured segments on a
  coordinator's machine. The repetition gave 147 ms.
- The first run with the larger heap had a worse p99 (66 ms) than a later run without it (40 ms), and the third had 33 ms.
  The latency gain is therefore not established; the scan gain is.

## The request path

The first round ended with a p99 of 37 ms, and with 12 coordinators that saturated near 50,000 operations a second while half
of their cores seemed idle. Overload ended in timeouts of 15 s. I took profiles on 6 coordinators with 15 million segments,
a third of the real size per machine.

**What serialized** was Pebble's block cache. Every read that misses it takes a write lock, and a Go `RWMutex` hands the lock to
goroutines that still have to pass the run queue. With hundreds of readers, 64 goroutines per coordinator were blocked there on
average. The apply loops need the same locks, and reads wait for apply. The Raft host's mutex, my first
suspect, had 2% of the waiting time. The tunnel never took more than 0.6 cores.

**"Half of the cores" overstated the idle time.** A saturated machine reports 4.5 cores for the coordinator, 0.5 for the
tunnel and 1.5 idle, and does not account for most of the rest. A trace near that load shows 7.8 of 8 Go processors in use during a
collection, one of them in system calls. I did not explain the 1.5 idle cores. Faster machines had up to 3.5 idle meanwhile.

The steps are cumulative, on the same machines, one run each. Cells have the p99 of the median generator and the cores of all
coordinators. Steal time varied between runs.

| Build | 8,000 operations a second | 32,000 | 56,000 |
|---|---|---|---|
| Start | 21 ms, 14.7 | 494 ms, 25.7 | |
| Huge pages | | 338 ms, 22.3 | |
| 8 KiB blocks, rows and keys by value, more handler goroutines, scans outside the cache | 28 ms, 12.1 | 273 ms, 22.5 | 1,470 ms, 27.9; fell 5% behind |
| Read permits, views and addresses without locks, early collections, the gate | 19 and 38 ms, 12.6 | 47 ms, 21.5 | 379 ms, 26.8 |

At the real size I then removed one change at a time: 6 coordinators, 40,000 operations a second, 22 s each, in this order.
The complete build differs as much from itself as from the variants, so only the profiles below isolate the gains.

| Build | p99, median and worst generator | Refused | Cores |
|---|---|---|---|
| Complete, just after the first restart | 983 ms, 11.8 s | 9% | 24.8 |
| No read permits | 710 ms, 1.1 s | 0.2% | 22.9 |
| No early collections | 314 ms, 1.3 s | 0.9% | 22.6 |
| No huge pages | 1,166 ms, 1.2 s | 6% | 25.0 |
| Complete | 330 ms, 385 ms | none | 23.4 |

| Bottleneck | Fix | Gain by itself |
|---|---|---|
| The convoy on the block cache | One read permit per processor; apply needs none | Goroutines blocked on it, on average: 64 to 0.9, together with the rest of its step |
| Opening a view waited for commits and for other readers | A busy group prepares the next snapshot in the commit | 5.4 to 0.01 goroutines blocked |
| Heartbeats queued behind the refresh of the address list | They get the previous list meanwhile | 4.9 goroutines blocked to none in the profile |
| Each get read and allocated 32 KiB: 70% of all allocated bytes | 8 KiB blocks, which scans tolerate since they use their own buffers | Block reads: 135 to 56 µs and 66 to 16 KB per operation, together with huge pages and at a higher rate |
| TLB misses and 11,000 page faults a second | Transparent huge pages, a setting of the host | 25.7 to 22.3 cores; 25.0 to 23.4 after the other changes |
| One object per node in 13 tables: 400 ns per lookup in apply | Rows and keys by value; the 80 loads overlap | Admitting a segment: 54 to 12 µs, together with huge pages. The keys gained little: 2.8 to 2.3% |
| Request goroutines did half of the collector's marking | Start at 75% of the heap's growth | Assists: 350 to 615 ms a collection to 85 to 114. No gain in latency is established, and collections are a third more frequent |
| 80 MACs under different keys | 16 lanes of AVX-512 | 32 to 12 µs; 7.2 to 3.5% of the CPU time |
| Unbounded queues under overload | A gate, and a retry budget in the router | 12 coordinators at 96,000: 55,000 completed at p99 9.9 s, to 73,000 at 1.8 s (other machines, all changes) |
| Nodes never returned to a restarted coordinator | They reconnect at random every 15 to 45 minutes | Covered by a test; the simulated nodes do not do it |

At saturation an operation now takes about 470 µs on the small cluster and 550 to 770 at the real size: point reads 23%, gRPC's
reader and writer 19%, its other work per call 7%, apply without its reads about 7%, MACs 3%. System calls are 16% across these.
The 1.5 ms at the base rate is mostly wake-ups: 100,000 context switches a second for 1,300 operations, and no more at
seven times that rate.

### Not built

- **Batching calls.** A generator sends about 250 calls a second on each connection, and a gateway fewer, so there is nothing to
  batch without a delay. Raft messages already share one batch per peer, and packets grow only 2-fold with 7 times the load.
- **Filters for the lowest level**, which would spare apply one block per upload. They take 56 MB per 22.5 million segments,
  and once they exceed the cache, a lookup reads hundreds of kilobytes instead of 8.
- **Concurrent garbage collection passes.** The cycle took 648 s, or 106 ns a piece, against my extrapolation of 7 minutes.
  That is within the daily budget.

### Wrong guesses and failed measurements

- The gate first refused after a wait of 1 s. That turned a slow failover into 6,859 errors, although the longest upload
  took only 2.2 s. It now waits 3 s, which also lengthens the tail at the start of an overload.
- Three coordinators were much slower at the real size than at a third of it. I suspected index blocks in the cache, but they
  were 1.6% of the profile. The longest latency equaled the collector's mark phase. In a trace, marking takes 2 of 8 processors
  and the others complete a third fewer goroutine runs.
- I started runs by the clock, and slow generators missed their start. The runs of 12 coordinators at 128,000 and 160,000 were
  therefore not simultaneous and are discarded; their sums were 84,000 and 113,000.
- One of 8 generators failed in the run of 6 coordinators at 64,000, because its read-back was refused. It now retries.
- The first run of 21 coordinators, at 96,000, had no warm-up, and 47 leaderships changed around it.
- **The gain at the real size is smaller than on the small cluster, and some points are worse than in the first round:** 3
  coordinators at 16,000 had a p99 of 228 to 582 ms against 115 to 156, and 12 at 32,000 had 500 ms against 189. The machines
  differed, and up to 65% of their time was stolen against 19%. I did not run both builds on them; the third round did.

## Third round: kills and a possible regression

The build is 075f492, with 12 coordinators, 90 million segments, 20,000 simulated nodes and 8 generators. No run of this round,
warm-ups included, had an error. Steal time is in cores: the sum over the 12 coordinators, and that of the worst one.
Three runs at the base rate had a p99 of 35, 47 and 45 ms from the worst generator, against 30 to 33 in the second round. In the
last two, one generator set that figure, and its bare round trips had 52 and 46 ms; the other seven had 23 to 30 ms.

### Kills

In the second round, a kill stalled uploads for 2.2 s with 6,859 refusals: one survivor, which lost 1.6 cores to steal time,
inherited all four shards and scanned them at full speed. Two later kills among 21 coordinators, with all nodes online, gave 0.42
and 0.47 s. I repeated the failed case: 16,000 operations a second for 25 s, the region offline, SIGKILL to a process of 3 GiB.

| Killed | Last election after | Longest upload | p99 | Steal time |
|---|---|---|---|---|
| The leader of the control group and 3 shards | 79 ms | 111 ms | 36 ms | 2.4, 0.7 |
| A leader of 5 shards | 112 ms | 298 ms | 49 ms | 2.1, 0.5 |
| A leader of 4 shards | 141 ms | 194 ms | 24 ms | 1.6, 0.4 |

Each time, the groups went to two or three survivors. No upload took even 1 s, so the gate's longer wait and its lease were
not needed. The gain of the spreading is not separated from that of the lower steal time.

### The coordinator of 1ff6cdb against that of 075f492

The builds alternated on the same machines and data, with the generators of 075f492. Each turn restarted all coordinators, warmed
up for 25 s at 16,000, then ran 40 s at 32,000 and 20 s at 64,000. The higher rate was added after the first turn; per coordinator
it equals 16,000 on three. Cells have the p99 of the median and the worst generator, the coordinators' cores, and the steal time.

| Turn | Build | Warm-up, worst p99 | 32,000 | 64,000 |
|---|---|---|---|---|
| 1 | 1ff6cdb | 39 ms | 35, 41 ms; 33.3; 1.0, 0.2 | |
| 2 | 075f492 | 27 ms | 28, 42 ms; 34.0; 1.6, 0.5 | 215, 221 ms; 45.8; 2.1, 1.0 |
| 3 | 1ff6cdb | 53 ms | 38, 52 ms; 35.7; 2.4, 0.8 | 137, 144 ms; 46.0; 2.2, 0.5 |
| 4 | 075f492 | 30 ms | 29, 38 ms; 34.0; 1.3, 0.3 | 69, 74 ms; 43.9; 1.2, 0.3 |
| 5 | 1ff6cdb | 69 ms | 91, 93 ms; 33.7; 4.7, 2.4 | 193, 197 ms; 45.0; 3.8, 2.0 |
| 6 | 075f492 | 33 ms | 40, 45 ms; 34.4; 1.5, 0.3 | **764, 767 ms**; 44.8; 0.9, 0.2 |
| 7 | 1ff6cdb | 23 ms | | 79, 96 ms; 46.0; 0.9, 0.3 |
| 8 | 075f492 | 30 ms | | **832, 835 ms**; 47.5; 4.4, 1.9; fell 3% behind |

- **At 32,000 there is no regression.** The second round's 500 ms did not recur with either build.
- **At 64,000 a regression remains possible.** The new build had the best run and the three worst. In turn 6, one of the two
  busiest machines led five shards, but the other did so in turn 3. In turn 8, a machine with four shards lost 1.9 cores, but so did
  one in turn 5. I took no profile, so the cause is unknown.
- The new build collects more often: 28 to 34 times in a run at 64,000, against 24 to 26, with a median mark phase of 0.17 to 0.23 s
  in both. Early collections never showed a gain in latency, so they are the first candidate for an ablation, then the read permits.
- **The CPU time is about the same.** Both builds had huge pages and read tables that the new build had loaded with 8 KiB blocks. So this
  comparison excludes those two changes, and shows no gain in CPU time from the others at these rates.

## Results of the second and third round

These builds had about 4 shards per coordinator, one gRPC call per request, and huge pages set to `always` on the host.

- **Machines.** Virtual machines with 8 AMD EPYC cores, 32 GiB and transparent huge pages, one per coordinator, with 8 others
  for the load. Other virtual machines took 1 to 6% of the coordinators' time in a run, and up to 30% of one machine's.
  Traffic passed through a user-space tunnel that took half a core per machine, with a median round trip of 1.5 to 4 ms.
- **The contended machines** were of the same type, with 16 for the load, and also ran the clusters of 3, 6 and 21. Their speed
  differed up to twofold, and up to 65% of a machine's time was stolen, changing from minute to minute. The highest rates
  left out one to three of the most affected load machines. Their build preceded the gate's permit lease and the
  spreading of a failed leader's shards.

### 90 million segments and 20,000 nodes

Twelve coordinators with 48 shards, under 4,000 uploads and 12,000 downloads a second (except for the scan).

| Figure | Measured | Target |
|---|---|---|
| Operations a second, errors | 4,000 + 12,000, none | 4,000 + 12,000 |
| p99 of three runs of 60 s with periodic scans; p50 is 9 to 10 ms | **35, 47 and 45 ms**; the median generator had 32, 26 and 24 | 20 ms: missed |
| p99 of three round trips to a bare echo server, meanwhile | 41, 52 and 46 ms | |
| Rows scanned per CPU-second, with audit samples and accounting | **1.57, 1.53 and 1.54 million** | 2 million: missed |
| Scan of all shards at full speed | 1.5 to 1.6 s | |
| From 3,000 nodes found offline to a ranked queue | 3.8 s; p99 33 ms meanwhile | 15 s |
| Injured segments, and those kept in the queues | 28.4 million; the 12.6 million with the lowest health | bounded |
| Longest upload when a coordinator is killed, three kills | 0.11, 0.30 and 0.19 s, no error | 2 s, no error |
| Longest upload when it restarts with its data | 0.15, 0.10 and 0.12 s, no error | |
| Longest upload when a coordinator freezes † | 1.2 s, no error | 2 s, no error |
| Catch-up of an empty coordinator (14 GB) † | 59 s; p99 110 ms, longest upload 1.9 s, no error | |
| Garbage collection cycle: 6.1 billion pieces, 5.6 GB of filters † | 648 s; p99 43 ms in its first 7 minutes | |
| Delivery of the filters to all nodes † | 281 s; p99 116 ms over the cycle's end and the first 2 minutes | |
| Peak resident memory of a coordinator † | 4.0 GiB | 8 GiB |
| Disk per replica of a segment and its object | 650 bytes | |

† Measured on the contended machines. There the p99 was 30 to 33 ms, a scan reached 1.44 million rows per
CPU-second, and the queue took 6.0 s.

**The p99 is that of the network.** An upload needs three round trips, and three bare ones between these machines were as
slow. On one 32-core machine, 3 coordinators with 300,000 segments and 4,000 nodes had a p99 of 12 ms at the same rate (5 s).

**After a kill**, the coordinator's groups had new leaders within 0.15 s. The first of the three kills hit the control leader.
The kills, the freeze and the catch-up ran with the region still offline. No coordinator lost more than 0.7 cores to other
virtual machines during these kills; see [a slower failover](#kills) of an earlier
build with more steal time.

With 21 coordinators †, 80,000 further nodes joined in 18 s. With **100,000 nodes** the same rate had no error and a p99 of
115 ms, while some machines lost half of their time to other virtual machines. Memory peaked at 4.4 GiB.

### Throughput of 3 to 21 coordinators

With little steal time, 12 coordinators served four times the base rate without an error, but with an unstable tail:

| Offered a second | Completed | p50 | p99 of each run | Coordinator cores |
|---|---|---|---|---|
| 16,000 | 16,000 | 9 to 10 ms | 35, 47, 45 ms | 25 |
| 32,000 | 32,000 | 8 to 13 ms | 42, 38, 45 ms | 34 |
| 64,000 | 62,000 to 64,000 | 13 to 21 ms | 221, 74, **767, 835 ms** | 44 to 48 |

The rest of this section was measured on the contended machines, where the same rates had much longer tails.

Every coordinator leads about 4 shards and holds 22.5 million segment replicas (12.9 million with 21). Rates are thousands of
operations a second, a quarter of them uploads. The completed rate counts the time until the last operation ended.

| Coordinators | Offered | Completed | Failed | p50 | p99 | Coordinator cores |
|---|---|---|---|---|---|---|
| 3 | 16 | 16 | none | 21 ms | 582 ms | 12 |
| 3 | 24 | 23 | 3% | 51 ms | 1.5 s | 13 |
| 3 | 32 | 22 | 29% | 109 ms | 1.1 s | 14 |
| 3 | 40 | 26 | 35% | 93 ms | 1.6 s | 14 |
| 6 | 16 | 16 | none | 13 ms | 54 ms | 16 |
| 6 | 32 | 31 | 1% | 19 ms | 1.4 s | 21 |
| 6 | 48 | 45 | 6% | 27 ms | 858 ms | 24 |
| 12 | 16 | 16 | none | 9 ms | 33 ms | 24 |
| 12 | 32 | 31 | none | 46 ms | 500 ms | 37 |
| 12 | 64 | 55 | 11% | 59 ms | 978 ms | 50 |
| 12 | 96 | 73 | 20% | 128 ms | 1.8 s | 56 |
| 21 | 64 | 61 | none | 15 ms | 199 ms | 64 |
| 21 | 96 | 80 | 7% | 136 ms | 2.3 s | |
| 21 | 128 | 99 | 5% | 39 ms | 2.5 s | |
| 21 | 160 | **132** | 7% | 128 ms | 3.1 s | |

The target of 160,000 was **not reached**. A saturated coordinator completes 6,000 to 8,500 operations a second. In the last
three rows, two of the 21 machines lost 3 to 5 of their 8 cores to other virtual machines. The first error of every
generator was a [refusal](../docs/security.md#overload). Percentiles include refused operations and the start of the overload, in which a
request waits for up to 3 s. That limit was set to 1 s in the rows of 3 to 12 coordinators.

**Three coordinators are too few at this load.** Two completed 16,000 operations a second at a p99 of 1.5 s, so they refused
27% of the operations in the 22 s around a kill and 3% during the catch-up, which took 98 s. Afterwards the p99 was 228 and
248 ms. The tail of a busy coordinator comes from the Go collector, which marks for 0.2 to 0.5 s with 6,700 node connections.

## Fourth round: batched calls and 128 shards

The build is 8a77e2f, and docs/sizing.md of commit 72586a9 has its results. Clusters of 3, 5 and 12 coordinators ran at the same time on separate
machines. Loading took 95 to 140 s for 10 million replicas, and about 4 minutes for 22.5 million. 20,000 nodes joined in 23 to 32 s.
The machines differ from those of earlier rounds, so the comparison isolates no change.

| Figure | Earlier rounds | 8a77e2f |
|---|---|---|
| 12 coordinators at 64,000: p99; cores | 74 to 835 ms; 44 to 48 | 72 and 110 ms; 39 and 43 |
| Most completed by 12 in a valid run | 73,000, on contended machines | 109,000 to 121,000 |
| Rows scanned per CPU-second | 1.54 million | 0.53 and 0.49 million |
| From the last offline node to the queue | 3.8 s | 10.3 and 12.8 s |
| Refused around the kill of one of three | 27% | 27 to 43% |
| Peak resident memory among 12 | 4.0 GiB | 5.4 GiB |

Scans through iterators were expected to be half as fast, and are a third as fast. Smaller shards were slower still: 0.42 million
rows per CPU-second with 176,000 rows a shard, and 0.28 with 78,000. That suggests a fixed cost per scan, which I did not profile.

### Why a kill overloads the survivors

Two of three coordinators served the base rate 50 s after a kill, with no refusal and a p99 of 270 ms. So the refusals are not a
lack of steady capacity, as I had concluded in the second round. The elections took 0.3 to 0.9 s. I suspected the first scan of each
term, but the profile of a survivor showed a larger cost: every new leader also listed its shard's buckets, with one seek per bucket,
for all inherited shards at once.

| Share of the survivor's CPU time | 1 to 7 s after the kill | 12 to 18 s | 1 to 7 s, without the listing |
|---|---|---|---|
| Listing buckets | 30% | 7% | |
| Scans | 19% | 26% | 25% |
| TLS handshakes of reconnecting nodes | 8% | 0% | 5% |
| Gateways' calls | 17% | 30% | 31% |

I then restarted the clusters with a build that omits the listing. ef8faa2, which paces it, was not measured.

| Refused; p99; longest upload | 8a77e2f | Without the listing |
|---|---|---|
| One of three killed | 27 to 43%; 3.9 to 4.3 s; 5.3 to 6.8 s | 3 and **34%**; 3.1 and 4.4 s; 5.1 and 5.0 s |
| Two of five killed | 22%; 4.8 s; 7.6 s | none; 1.3 s; 2.1 s, but without the repair worker |

So the listing is only one cause. The first scans of a term may use 6 of 8 processors, and are the next candidate for an ablation.
Simulated nodes do not return to a restarted coordinator, so each further kill in a series disconnects more of them.

A restart transfers leadership back, which starts new terms too. In runs of 45 s with 8a77e2f, the restart of one of three gave a
p99 of 3.5, 3.5 and 2.0 s, with 4% refused in the second run. That of two of five gave 3.3 s and 7%.

### The profile at saturation

One of 12 coordinators, for 12 s of the third run at 160,000, in which it used 5.1 cores. It had been restarted 50 s earlier to serve
profiles, so it had almost no node connections. That flatters the collector and the heartbeats.

| Work | CPU time |
|---|---|
| Gateways' calls | 38%: downloads 24, commits 5, begins 5. Point reads are 14 of the 38 |
| Apply | 13%, of which its reads are 6 |
| Scans | 11% |
| gRPC's writer | 7% |
| `GetTopology` | 5%. A router polls it while any call has waited for 200 ms, so overload adds work |
| Compactions | 3% |
| The collector's background marking | 0.6% |
| System calls, across all of these | 14% |

An operation took 470 to 530 µs. The machines reported 0.9 to 3.2 idle cores, and the generators at least 2.
Omitting the listing did not raise the limit. Starting 30 s after a restart of all 12, that build had a p99 of 595 ms at 64,000,
completed 103,000 of 110,000, and 102,000 of 160,000.

### Failed measurements

- I restarted the simulated nodes on other ports, to spread their connections again. They answer a dial-back only while they join,
  so 19,266 went offline. That kill is discarded, and the cluster of three was loaded again before its fourth valid kill.
- A third regional loss, with the build that omits the listing, was detected only after its traffic had ended. Without traffic,
  the queue took 11.3 s from the first offline node and 5.3 s from the last.
- Profiles need `metrics_listen` on a loopback address, and `scan` needs to reach it from another machine. Run scans first.
- A failed repair batch discards the whole result of `traffic`, so I ran `--repairs` in a process of its own.

## A billion rows, and twelve coordinators

**Questions.** Are a billion real rows ranked in 30 s on 256 cores, with the lowest health leased in 2 s, when they exceed the page cache? They take 770 GB for each
replica, which no single machine here has. Only leaders rank, so the smallest cluster that answers it has one replica of each shard, on 43 machines of 4 cores.
And do twelve coordinators of 8 cores carry 160,000 operations and 2,000 listings a second with 50,000 nodes? That needs their 96 cores, and as many for the load.

**Answers.** Each ran once. The lease meets its target, and the ranking misses it with 99 s.
We had extrapolated 1,000 to 1,800 CPU-seconds for a scan from one shard in memory, and it took 2,600. The two sampled machines used about 3 cores and waited 1% for their disks. The iterator is 26% of the profile, and the upkeep of the health table 15%.
An average coordinator therefore needs 20 s for its three shards, and the measured 61 s are those of the slowest, which we did not sample.
Garbage collection did not finish in 280 s. Each coordinator scans its three shards one after another, and at least twice. One was idle for the first minute, perhaps while it waited for open audit rounds.

The second question is **not answered**, because the host took 3.6 to 4.9 of one coordinator's 8 cores. About that coordinator's share was refused at 110,000. A slower coordinator now
[gives up shards](fitness-to-lead.md#a-limit-for-slower-coordinators).

That run leased the lowest health after 19.6 s, at the end of the full scan. It omitted the step `scan`, so we suspect that ranks from before the nodes had joined took the probe's leases.
A small cluster confirmed half of that. After slow joins, one of its shards had 131,442 queued segments, of which none was injured: a join causes no scan, because in production no row names a node before
it has joined. But those ranks were not below the lowest real one, and the lease took 0.49 s, against 14.5 s for the scans. Followers renew such tables at 5% of a core, which is slow after a mass return.

## The cost of a row

`BenchmarkShardScan` runs the complete scans of one shard: 6 million rows in Pebble, 50,000 nodes, the health table, the queue and audit samples. The shared Intel machine had a load average
above 100, and identical runs differed by a quarter.

| Part of 1,900 ns a row | ns | Its floor |
|---|---|---|
| Pebble's iterator | 540 | 140 for the kernel's copy and the checksum. It allocates each block and inserts it into its cache, and has no public way to avoid that |
| Health of 66 holders, and the choice of work | 450 | About 100 for each of these four passes over the holders, at four instructions a slot |
| Audit samples | 160 | |
| Decoding the holders | 120 | |
| Usage of the nodes | 115 | |
| Health table; queue | 160; 130 | One cache miss each for the rows that they keep |
| Validation, accounts and totals | 225 | |

The floors are estimates, and sum to about 700 ns. Reaching them needs vector kernels and a reader of our own, which [we have removed once](scan-versus-reverse-index.md#back-to-iterators) because it hid corruption.
So the cost of a row stayed, and we went after the other factor: 128 shards on 256 cores used half of them, and a shard of 8 million rows took 16 to 20 s on the best machine.

| Option | Result |
|---|---|
| Scan ranges of a shard in parallel | Not built. Every observer would need a merge, and is promised the rows in order |
| **Two stages: read and assess a batch, then count and queue it** | Chosen. The second takes a core for one batch at a time if the limit of scans has room, so spare cores are shared between the shards. Periodic scans take none |
| More than three quarters of the cores after a large loss | Not built. With four shards on 8 cores it would add one core, and take it from requests at the worst time |

| The first scan after the loss of a region, ns a row | Elapsed | CPU time |
|---|---|---|
| One goroutine; alternating with the next row | 1,934, 2,161, 1,635 | 1,997, 2,217, 1,673 |
| Two stages, batches of 512 rows | 1,451, 1,402, 1,417 | 2,449, 2,363, 2,387 |
| Later, side by side: one goroutine | 2,582 | 2,578 |
| Batches of 512; of 2,048, on one core | 2,556; 2,431 | 2,551; 2,428 |
| Batches of 512 on two cores | 1,882, 2,092 | 2,697, 2,738 |
| **Batches of 2,048 on two cores** | 1,492, 1,500 | 2,403, 2,416 |
| With the tables dropped from the page cache every second: one goroutine; two stages | 2,355; 1,615 | 2,281; 2,519 |

**The wrong guess** was that a batch must fit in the L2 cache. Its size made no difference on one core. On two, each batch may start on a core that lacks the 600 KB of counters, so larger ones are cheaper.
The disk added 5 to 10% to the bare iterator here, but it reads ahead by 8 MiB, and its host may have cached the data. A shard needs 300 MB/s to keep two cores busy.

**Garbage collection** of that shard took 43 s: one scan to count, and one for each 256 MiB of filters. A third was cache misses in the filters, and a fifth a mispredicted test of each slot's range.
A selection without branches, and reading each filter in order before its pieces are added, made that 33 s with identical filters (one run each). The two changes were not timed separately; in the profiles the
filters fell from 18 to 12 s and the selection from 10 to 7. A daily cycle allows a hundred times as much, so a coordinator still builds one shard at a time.

## Joins

In the runs above, each block of 8,500 nodes took 10 to 18 s, with no clear trend. So joins are about linear, and 62 to 84 s was 80 to 110 ms for each of the benchmark's 64 concurrent joins.
A join has about ten round trips: two TLS connections, the forwarding to the leader, and the log. Real nodes do not wait for each other, and a coordinator accepts 512 joins at once.
**We changed the benchmark, not the product:** it now makes 256 at once, and `nodes --concurrent-joins 64` repeats the old load. On 5 shared cores the CPU is the limit, and 20,000 joins took 41 s. There TLS was 22% of the coordinators' time,
rebuilding selectors and assessors 17%, flushes and compactions 15%, mostly of the 128 shards' copies of the node table, and scans 8%.

## The second run at these sizes

**Questions.** Each needs more cores or disk than one machine has.

1. Are a billion rows ranked in 30 s on the target's 256 cores, now that [a scan can use two](#the-cost-of-a-row)? The slowest machine decides that, so a part of the shards does not answer it.
   The smallest cluster has one replica of each shard, on 64 machines of 4 cores. How long does its garbage collection take?
2. What do twelve coordinators of 8 cores carry with 50,000 nodes, when [a slower one gives up shards](fitness-to-lead.md#a-limit-for-slower-coordinators)? Does that limit stay unused while all are equally busy?
3. Do they lease the lowest health within 1 s when the step `scan` precedes the loss?
4. Do 50,000 nodes join in 60 s when [the benchmark does not limit them](#joins)?

**Twelve coordinators,** one run of fd4212c8. The hosts took 19 to 23 of the coordinators' 96 cores, up to 4.9 of one machine's 8, and starved some generators too.

- **Question 2 is not answered.** At 110,000 a second, 57,000 were completed and 18% refused. The five generators that kept their schedule completed 66%, against 70 to 73% in the first run.
  160,000 was not offered. [The limit of shards](fitness-to-lead.md#a-limit-for-slower-coordinators) chose the right machines and went too far.
- **Whether the gate's 1,024 permits or the processors were the limit is open.** The unaffected coordinators kept 1.5 to 2 idle cores. So did saturated ones [before the gate existed](#the-request-path), which speaks against
  the permits. But with both followers starved, 15,000 calls a second that each wait 70 ms would use all of them. The run did not record how long a permit was held.
- **The lowest health was leased in 0.02 s.** So the first run's 19.6 s came from the omitted scan. All segments were ranked in 30 s, while few coordinators led most shards.
- **The joins took 64 s:** 6.8 to 14.4 s for each block, against 10.5 to 17.8 s in the first run, which took 80 s, and 62 s in an attempt before it. Four times the concurrency gained at most a quarter, so we were wrong to blame only
  the round trips. That run took no profile of the joins.

**A billion rows,** one run of 621de909. The first run's columns are of e458fda0.

| | 43 machines, 172 cores | 64 machines, 256 cores |
|---|---|---|
| All ranked after the loss | 99 s | 39 s |
| Scan of all shards; rows per CPU-second | 61 s; 382,000 | 34 s; 517,000 |
| Lowest health leased | 0.02 s | 0.01 s |
| Garbage collection | Over 280 s | 187 s |
| Joins | 84 s, 64 at a time | 55 s, 256 at a time |
| Operations during the loss | p99 91 ms, no error | p50 8 s, and 48% timed out |

**Question 1: no, 39 s.** The second core, the restart of outdated scans, half as many cores again and quieter hosts all contribute, and the run does not separate them. A scan takes 1,940 CPU-seconds, which is 10 s on three
quarters of the cores. In 15 s from about the start of the detection, a machine used 2.0 to 2.9 cores and had 0.7 to 2.0 idle. Four lost 1.0 to 1.3 cores to their hosts, and we did not record which shard ended last.
The remaining factor of three to four is probably those machines, the scans' pauses for requests, and the disk, since 11 GB of tables and a process of 5.5 GB exceed 16 GiB. It was not profiled.

**Our mistake** was to halve the generator to 4 cores, while each listing went to 64 coordinators instead of 43. Its errors were its own timeouts and not refusals, its listings waited 70 s, and every coordinator had idle cores.
So we attribute the collapse to it, but its CPU was not sampled. The latency of requests beside a scan with two cores is thus measured only on twelve coordinators, at a p99 of 100 to 162 ms against 121 to 253 ms before their loss.

## Open

The fourth round left refusals after a kill, and 1,471 operations that timed out in 10 minutes without a fault.
[The load after a failover](failover-load.md) and [stalled call streams](call-stream-stalls.md) continue from there.

- **Twelve coordinators complete 138,000 of 160,000** at becfe97, and their processes use at most 5 of 8 cores. Calls take 51% of that,
  apply 14%, gRPC 12%, Raft 6% and compactions 4%. The target needs a test on dedicated machines without a tunnel.
- **A billion rows are ranked in 39 s, not 30.** The next step is to record when each shard ends, and to profile the last machine.
- **The largest completion** still delays its shard by at least 0.25 s. Removing that needs a replicated bound on the health
  lost since a check outside the log, which is a format change.
