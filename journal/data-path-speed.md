# Speed of uploads and downloads

**Decision.** Nodes avoid thread wake-ups, requests share socket writes, and shares are hashed 16 at a time. The
[transfer scheduler](transfer-scheduler.md) supersedes the choice of pieces and the upload's grace. The [preview](#the-preview) and the
node's [sync thread](disk-faults.md#removing-the-sync-thread) were removed.

## Problem

A 29 KiB download cost 4.4-7.4 ms of CPU against a budget of 3.2 ms (5,000 a second on 16 cores), and an
upload 21-39 ms. Nodes used over half of the first and four fifths of the second. With 400 node
processes, the calm traffic of the storm benchmark nearly filled the machine.

Every figure here is from one 32-core virtual machine (AMD EPYC with AVX-512, ext4 on a virtual disk)
that other benchmarks and builds loaded throughout, at load averages of 35 to 470. The same binary varied
by a factor of two in CPU per operation from one minute to the next, so alternating runs could not resolve
a 10% change. Node builds were therefore compared **inside one cluster**: node *i* runs build *i* mod 6,
all receive the same traffic at the same time, and CPU time and context switches come from
`/proc/PID/task/*/schedstat`. Two builds that differ only in the get path agree within 1-2% on puts.

## Roofline

The first floor was a C program, which `nimbara-lab floor` has [replaced](#the-floor-command): 100 single-threaded servers on 16 cores, plain TCP, `pread`, or `pwrite` and
`fdatasync` into written blocks. It has no TLS, hashing, metadata or runtime.

| Two runs, at load averages of 175 and 56 | Client, µs a piece | Node, µs a piece | p50 of one client |
|---|---|---|---|
| 29 gets, one client | 22, 26 | 45, 46 | 2.7, 0.94 ms |
| 29 gets, 32 clients | 18, 25 | 32, 30 | |
| 80 puts, one client | 27, 30 | 165, 183 | 19.9, 4.8 ms |
| 80 puts, 32 clients | 18, 17 | 118, 159 | |

With 32 clients it reached 560 and 3,485 downloads and 221 and 276 uploads a second. It serves one request per
wake-up and per sync, so it is a floor only for unbatched traffic: the saturated product now passes it.

Arithmetic is small beside that. A 29 KiB upload encodes and hashes in 0.15 ms, and a download verifies and
decodes in 0.12 ms. In the first profile, 43% of a node's samples during downloads were in the kernel's
task switch and wake-up functions, and 16% were in the Go runtime's monitor thread. **The unit of cost
is the context switch**: a get needs one, and a put four (the request and three waits for the disk).

Per GiB of a large object, an upload handles 2.76 GiB of pieces:

| Step | Rate on one core | Upload, s | Download, s |
|---|---|---|---|
| SHA-256 at the client and, for a put, at the node | 1.4 GB/s; 3 GB/s in 16 lanes | 4.2; 2.0 | 0.8; 0.4 |
| AES-GCM: the segment, and TLS at both ends | 4.7 GB/s | 1.5 | 0.7 |
| Coding, CRC-32C and the copies in user space (from the profile) | | 1.6 | 0.7 |
| Kernel: TCP, page cache, disk (from the profile) | | 5 to 11 | 1.4 |
| The benchmark's own generation and comparison of content | | 0.3 | 0.5 |

## The node: each change by itself

Node CPU in µs per piece, and context switches in parentheses. Each row adds one change to the row above.
Each column is one run of 5 s with 17 nodes per build, at a load average of 215 to 290. The one-client
columns include the heartbeats, at 25 to 29 requests a second.

| Build | Put, saturated | Put, one client | Get, saturated | Get, one client |
|---|---|---|---|---|
| Start | 283 (9.1) | 556 (14.4) | 131 (2.9) | 323 (5.4) |
| Release the processor before `fdatasync` | 261 (7.6) | 555 (13.0) | 133 (2.9) | 342 (5.5) |
| Raw `preadv2` | 260 (7.6) | 568 (13.3) | **92 (1.3)** | 291 (3.7) |
| One processor instead of two | **230 (6.1)** | 522 (11.9) | 89 (1.1) | 256 (2.7) |
| Sync thread | **201 (4.5)** | 471 (7.9) | 90 (1.2) | 239 (2.5) |
| Reused handler goroutines | **189 (4.5)** | 448 (7.9) | 91 (1.2) | 258 (2.6) |

- **Raw `preadv2`.** Any ordinary system call wakes the monitor thread, which then polls every 20 µs until
  the process is idle. A read with `RWF_NOWAIT` cannot block, so the scheduler need not know of it.
- **One processor.** With an idle second one, each goroutine that becomes runnable wakes a thread. An
  earlier measurement found no gain (journal/piece-store.md), but its noise was larger than the 12%. A node
  adds processors, up to four, when it uses half a core for 10 s. With the monitor thread asleep nothing
  preempts a reader, so every 33rd consecutive read of a socket is an ordinary call.
- **Sync thread.** Even a call that releases its processor wakes one thread to poll the network, and the
  monitor thread on return. Now one thread stays inside what the runtime sees as a single system call, and
  loops over `read(eventfd)`, `pwrite`, `fdatasync` and `write(eventfd)`. The put waits in the network
  poller. It depends on two runtime symbols that Go promises to keep. Options that were not built:
  - Syncing on the reading goroutine saves two more switches, but a download would wait behind an upload's
    sync at one of its 29 nodes most of the time.
  - io_uring has the same number of switches, and container profiles commonly forbid it.
  - Linux AIO moves the sync to kernel workers, whose CPU time no process is charged for. The benchmark
    would improve more than the machine.
- **Handler reuse.** Stack growth of the new goroutine was 5% of a put.
- **The status file** was replaced after every heartbeat in which the usage had changed: 11% of a node's
  samples at 21 puts a second. It is now replaced at most every 10 s. This was not timed by itself.

## Shared writes

The client's `write` and the node's wake-up are paid per request. A request to a connection that already
has an unanswered call is now queued, and a flusher goroutine writes the queued connections in turn.
Requests that arrive meanwhile share the write, the wake-up and the response. An idle connection is still
written at once, and no timer is involved. CPU in ms per saturated 29 KiB download, all processes:

| Deferred from call | Connections per flusher | Series 1 | Series 2 |
|---|---|---|---|
| never | | 4.34, 5.83 | 3.40 |
| 3 | 64 | 4.39 | 2.90 |
| 3 | 128 | 4.17 | |
| 2 | 64 | | 2.61 |
| **2** | **128** | 3.52 | 2.15 |

The gain needs several requests per node at a time: a busy gateway and a small fleet. With 20,000 nodes it
will be near zero. The cost is a wait behind at most about 128 writes, or 3 ms.

## Hashing 16 shares at a time

SHA-256 was 34% of the client's samples and 21% of the nodes' in 32 MiB uploads. The SHA instructions work
on one message, but shares are independent and equally long, so internal/coding/sha256batch hashes 16 in the lanes
of AVX-512 registers. The format is unchanged, and other processors use crypto/sha256. In three alternating
runs it reached 1.7-3.0 GB/s against 0.5-0.8 GB/s under the same load; hashing fell to 13% and 7% of the
samples. The tree levels of a range proof, 14% of a node's samples in large downloads, use it too.

A wrong guess: shares lie 4 KiB apart, so the first kernel, which read each block in four parts, was
expected to suffer from L1 conflicts. Reading whole blocks was not measurably faster. It was kept because it
has fewer instructions.

All node changes together took a 1.15 MB put from 6.3 ms and 78 context switches to 4.8 ms and 38.

## What gained nothing

- **Evicting large pieces from the page cache.** In one profile of 32 MiB uploads, half of the nodes' CPU
  was the kernel zeroing new page cache pages, presumably because the hypervisor supplies a page at its
  first touch. `POSIX_FADV_DONTNEED` after the sync should recycle them. It gave 15.8 and 17.3 CPU-seconds
  per GiB against 16.1 and 15.1, with pages that the previous run had just freed, and it sends the first read
  to the disk. It was not kept. It may gain on a virtual machine whose memory is untouched.
- **Larger download windows.** 32 stripes cost 4.9 and 4.8 CPU-seconds per GiB, 64 cost 4.5 and 4.7, and 128
  cost 4.5. Five percent is not worth halving the downloads that fit in a gateway's memory.

## One client

A 4.6 ms download at a load average of 130 was 1.9 ms for the metadata call with its ReadIndex round, 1.7 ms
for 29 writes in sequence, and 0.6 ms for the last answers. The writes are now split among goroutines while
the process has idle processors. The variants took turns within one run; these are medians of 100 transfers,
without the metadata calls:

| Goroutines | Fetch, ms | Store, ms |
|---|---|---|
| 1 | 1.85, 2.00, 2.09 | 6.5, 8.3 |
| 2 | 1.56, 1.82, 1.87 | 6.0, 7.1 |
| **4** | 1.44, 1.58, 1.61 | 5.9, 7.0 |
| 8 | 1.21, 1.52, 1.52 | 5.9, 7.0 |

Under that load a download then took 2.9 ms and an upload 10 ms, and the bare pieces 0.94 and 4.8 ms. The rest is
mostly metadata: one linearizable read ([overlapped later](#the-preview)), or a begin and a replicated commit.

## Pieces requested, and the upload's grace

`nimbara-lab tails`, 100 writes and 300 reads a second, 4 s per cell, so about 400 writes and 1,200 reads.
The variants were temporary builds that changed one constant each, run in turn at load averages of 54 to 120.
The chosen one ran first and last; the difference between its two runs is the noise.

| Pieces requested at once | Read p50 / p99, calm | Region frozen | 5% slow nodes |
|---|---|---|---|
| **29, then hedges** | 3.9 / 9.1; 4.4 / 11.8 | 3.7 / 6.4; 4.2 / 10.7 | 3.6 / 6.5; 5.3 / 18.6 |
| 29, in the run with a long grace | 4.1 / 9.2 | 3.7 / 7.6 | 3.9 / 8.0 |
| 31 | 3.8 / 10.0 | 3.6 / 6.4 | 3.7 / 7.8 |
| 35 | 4.2 / 10.2 | 3.8 / 7.4 | 3.7 / 8.0 |

Extra pieces gain nothing measurable, because a client avoids a frozen or slow node after one hedge. They cost
7% and 21% more piece requests. With 20,000 nodes a client knows less about each, and this was not measured.

| Grace after 60 receipts | Write p50 / p99, calm | Region frozen | 5% slow nodes | Pieces at acknowledgement, calm |
|---|---|---|---|---|
| None | 14.9 / 29 | 11.8 / 22 | 11.7 / 24 | 63.2 |
| The time to 60 | 14.5 / 27 | 13.0 / 41 | 19.2 / 34 | 80.0 |
| **The same, skipping known slow nodes** | 13.4 / 49; 16.2 / 31 | 12.8 / 24; 15.0 / 37 | 12.3 / 21; 17.6 / 43 | 80.0 |
| Three times the time to 60 | 14.0 / 26 | 14.0 / 48 | 39.2 / 77 | 80.0 |

Without a grace a calm upload is no faster, and is acknowledged with 17 fewer pieces. A longer grace adds no
piece. A slow node used to make every upload wait out its grace, since only a node that never answered was
skipped. Now so is one whose last put took four times as long as its upload's quorum. Its receipt is still
added after the commit.

## Breadth

The worst gap was one large upload: 552 MiB/s through the Go client, but 280 through S3 and 261 through the CLI,
which compute the MD5 ETag on the goroutine that reads the body. internal/base/asynchash moves it to another:

| 512 MiB, alternating runs | S3, MiB/s | CLI, MiB/s |
|---|---|---|
| Before | 245, 256 | 217, 236 |
| After | 374, 372, 346 | 285, 301, 308 |

Three gaps remain:

- **A listing through S3** is seven times slower than through the Go client. In a profile, parsing in the benchmark's
  AWS SDK had 1.9% of the samples, the gateway's `xml.Marshal` 0.6% and its merge 0.3%. A free encoder would gain about a fifth.
- **A bulk delete through S3** lists and deletes one page at a time, so it includes that listing; the Go client sends 32 batches
  at once. The gateway's XML parsing had 0.5% of the samples, and applying the deletions 1.8%.
- **A CLI command** takes about 55 ms longer than the Go client. `nimbara --version` alone takes 39 ms, or 28 ms without
  garbage collection: the initialization of the packages in a 58 MB program, of which the largest third-party part is 5 ms for
  versitygw's Kafka client. Only a separate client program would remove it. The first call also waited for the next step of
  its retry backoff, and now starts when the topology arrives: `ls` went from 183 to 161 ms and `cat` from 274 to 266 ms
  (medians of 30 alternating runs, at a load average of up to 160).

## The floor command

`nimbara-lab floor`, or `load --floor`, runs the same closed loop against one single-threaded process per node: TLS, blocking
system calls, `pread`, or `pwrite` and `fdatasync`, with the product's piece counts and sizes. Waiting requests share a write and a
sync. It has no metadata, orders, index or proofs, and a download requests each piece whole. Encryption, coding, hashing and the
benchmark's own content are timed separately on the same cores, on at most 16 stripes, and added to the CPU time but not to the latency.

`Before` is `1ff6cdb` and `After` is `b2f4c22`, which includes other changes to the coordinator and the node. They ran alternately, with the
floor directly after. The load average was 25 to 47, and the machine was slow: one client had taken 1.8 ms on a quiet
one. Cells are medians of three runs of 2 to 4 s, with the worst in parentheses; rows with one figure are single runs.

| Figure | Before | After | Floor | After / floor | Target |
|---|---|---|---|---|---|
| 32 MiB upload (`--max-upload 2GiB`), CPU-s per GiB | 18.6 (19.3) | 18.1 (18.8) | 15.3 (16.4) | 1.23 (1.23) | 12 |
| 32 MiB uploads a second | 13.5 | 13.3 | 13.3 | | |
| 32 MiB download, CPU-s per GiB | 7.11 (7.17) | 6.29 (6.60) | 4.03 (4.12) | 1.57 (1.60) | 4 |
| One client, download p50, ms | 3.60 (3.91) | 3.48 (3.63) | 0.74 (1.06) | 4.1 (7.1) | 1.5 |
| The same, three later pairs | 2.61 (2.89) | 2.27 (2.47) | | | 1.5 |
| One client, upload p50, ms | 12.1 | 11.2 | 5.4 | 2.1 | 8 |
| 29 KiB download, saturated, CPU ms | 3.25 | 2.27 | 0.96 | 2.4 | |
| 29 KiB upload, saturated, CPU ms | 10.0 | 12.1 | 2.5 | 4.8 | |
| Repaired segment (`--nodes 400 --cores 32`), CPU ms | | | 0.83, 0.84 | | 1.5 |

**In these runs both 32 MiB targets are at or below the floor**, which will be lower on a quiet machine.
CPU time in ms per object, from the runs with the median CPU time:

| | Upload | Its floor | Download | Its floor |
|---|---|---|---|---|
| Client | 193 | 118 for TLS and sockets, 80 to encrypt, encode and hash | 112 | 28 for TLS and sockets, 32 to verify and decrypt |
| The benchmark's content | in the client's | 11 | in the client's | 23 |
| Nodes | 304 | 219 for TLS and the disk, 49 to verify | 73 | 43 |
| Coordinators | 61 | | 11 | |
| Target | 375 | | 125 | |

- An upload moves 2.76 bytes for each byte of the object, and product and floor both stop at the disk's 1.2 GB/s. The gap is
  mostly the coordinators' idle half core and the [first garbage collection](#the-coordinators-cpu-time-per-upload), divided among few uploads.
- A download's gap is its 290 calls where the floor has 29, and windows that leave the cache between receipt and decoding. Windows
  bound a gateway's memory and allow hedging. Its profile: AES-GCM 23%, TCP 16%, SHA-256 11%, scheduling 11%, copies 7%, the benchmark 9%.
- AES-GCM is also 14 to 18% of an upload. Go's implementation does not use the processor's VAES instructions. Replacing it would need
  our own cipher and TLS record layer, which was not built: the saving does not justify unaudited cryptography.

## The coordinators' CPU time per upload

It had doubled since the baseline, from 16 to 37 ms per 32 MiB upload, and it is not the uploads' work. A new cluster runs its first
garbage collection cycle at once, and each node then opens a TLS connection to each coordinator. The baseline had no garbage
collection. CPU time in ms of an idle cluster of 100 nodes, in each second after its start:

| | Coordinators | Nodes |
|---|---|---|
| Baseline, two runs | 400, 450, 490, 490; 520, 560, 500, 480 | 130, 170, 140, 170; 230, 160, 130, 180 |
| Now | 950, 1,390, 620, 500; 1,180, 1,050, 480, 460 | 600, 1,050, 150, 150; 940, 810, 100, 120 |

That is about 2.7 CPU-seconds, once per `gc.interval`: 10 s in a local cluster, and a day in production. The comparison measured
1 GiB in exactly those two seconds.

## Large objects: each change by itself

Whole runs varied by 20%, so the gains are shares of one profile's samples, or node builds compared inside one cluster.

| Change | Gain |
|---|---|
| Idle large buffers are shared. A `sync.Pool` reserves one item per processor, so the client could allocate 16 piece buffers of 88 MiB for a budget of 4 | The client's page faults: 10.5% of an upload, then 2.9% |
| Nodes cache the upper level of a piece tree, and windows are aligned | A proof: 25 µs, then 6. The nodes' hashing: 4.8% of a download, then 1.9% |
| Large segments are read from their data pieces | Decoding: 5.4%, then 1.1%. Copying rose by 2.4%, because it now takes the cache misses |
| A large response is written on its handler's goroutine | The nodes' stack growth: 0.9%, then under 0.25% |
| The two node changes, inside one cluster | 10% of the nodes' CPU time |

Reading data pieces concentrates a segment's traffic on 29 nodes, so a client spreads it again beyond 8 concurrent reads. Separate
gateways do not know of each other's reads.

The comparison also showed 29 KiB uploads 3 to 10% dearer at the nodes, mostly by stack growth. A saturated node has more puts in
progress than the 8 handler goroutines that it kept. Keeping 64 saved 8% of the nodes' CPU time in two runs inside one
cluster, and 128 under 1% more. That change is later than the table above.

### What failed

- **Direct I/O** is commit `4d90f36`, reverted. Alone, a 1.15 MB append and sync cost 0.30 ms instead of 0.69. Inside one cluster, the
  nodes that used it for every large piece saved 16 and 18%. But whole clusters, with direct writes for parity only, stored 10.2, 9.0 and 8.7
  objects a second against 12.9, 12.2 and 13.2, at more CPU time each. **A comparison inside one cluster hides a cost to the shared
  disk.** With a physically contiguous buffer the rate recovered, so scattered 4 KiB pages were the cause, but the CPU time was
  equal: 21.3, 20.1 and 21.1 s per GiB against 20.8, 21.6 and 19.6.
- **Huge pages** for segment buffers raised the client's CPU time per upload from 204 to 347 and 336 ms. A third of all samples
  zeroed new pages, presumably ones that the hypervisor had yet to supply.
- `RWF_DONTCACHE` cost the nodes 3% more. A 136 KiB read buffer under TLS saved them 3%, and writing large pieces on the sync thread
  2 to 5%; neither was kept. Socket writes of 512 KiB gained nothing measurable. Windows of 64 stripes again gained about 5%.
- A wrong guess: zero-filled preallocation does not write large pieces twice. It follows only small appends.

## The preview

**Decision: removed.** Commit a299222 has the code. A deposed leader could send the key and the get orders of a deleted object,
whose pieces stay on the nodes until they are collected. The gain needed both an idle client and an idle leader, and was 0.5 ms,
which disappears beside the round trip to a home link. Field 6 of `GetObjectRequest` is reserved. A client that still sets it gets no
header, as it did from a busy leader.

Median times in µs from the start of a lone client's 29 KiB download. The variants took turns at random within one run, with about
700 downloads each. The second is not linearizable and was only measured.

| Variant | Record received | 29 requests written | Pieces verified | End |
|---|---|---|---|---|
| Quorum round, then pieces | 1,706 | 2,515 | 2,835 | 2,962 |
| No quorum round | 1,069 | 1,833 | 2,173 | 2,285 |
| **Preview** | confirmed at 1,924 | 1,931 | 2,252 | 2,422 |

An idle leader sends its unconfirmed answer in the response header, and then reads linearizably as before. The client uses the pieces
that it prefetches only if the final answer names the same segment. That gains 18%. It costs a second local read, so neither a busy client
nor a busy leader does it, nor is it done for objects above 256 KiB. A header needs no new method, and an older coordinator ignores the request.

What remains is one gRPC call (44%) and the pieces (49%). The call passes through six goroutines in two processes, and wakes a thread for
most of them: scheduling and wake-ups were 39% of a profile without the preview, and cryptography 3%. Applied to the 1.8 ms of a quiet machine, 18% gives
1.5 ms, which is **an estimate**. Eight writing goroutines instead of four gained nothing. A client-side cache of records would also hide the gRPC
call, but only for repeated reads, so it was not built.

