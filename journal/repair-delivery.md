# Rebuild, then deliver

## Decision

A *job* reads a segment, and ends when its missing pieces are rebuilt and verified. One goroutine, the *delivery*, owns those *pending pieces*.
It keeps them in one queue by their segment's current health, starts a write when a link has room, and commits the receipts. Under memory
pressure it moves pending pieces to a *spool* file. No write holds memory that a job waits for.

## Problem

A job held its lease, its memory and its part of the backlog until its slowest write ended, so an untrusted target decided for how long.
Fifteen bugs lost objects that way. Each fix released one of the three under one more condition, which gave four definitions of "slow", five
counters of memory, and preemption with its own failure detector. [preemptions-4](bugs/preemptions-4-stragglers-below-35-fill-memory.md) had no safe
fix in that model. With a budget of 16 MiB and one frozen target, 1,337 of 2,000 segments at a health of 30 gained no piece in a minute,
although each had four fast targets.

## Options

| Option | Result |
|---|---|
| Preempt down to a health of 30 | It lost 1 to 14 other segments |
| A reserve for each health | It blocked other repairs |
| Move only the pieces' bytes to disk | 1,302 of those 2,000 segments still waited, because a small job reserves 21 kB for a piece of 250 bytes |
| End the job, and keep an index entry for each pending piece | None waited. Chosen |
| Keep the writes in the links' queues, and load their data when they are sent | Not built. Priority there belongs to a session, and each queued call keeps its structures |
| Let any idle link take the first piece | Not built. Fast nodes would get more than their share, and placement would run once per piece and link |

## Design

**Memory.** A quarter of the budget is for writes in progress. Eleven sixteenths are shared by jobs, waiting pieces and cached sources, and one
sixteenth is for pieces that a job adds after its reads. When the job of the lowest health lacks memory, it gets that of:

1. cached sources, at once;
2. waiting pieces, which move to the spool, the healthiest first. The job first waits as long as a disk of 100 MiB/s would need for its size.
   So targets that are faster in total cause no disk traffic, and the spool is used only at rates that a disk sustains;
3. healthier jobs that are still reading, after 2 s. They keep their lease and read again. This replaces the reserve for urgent work, and covers slow sources;
4. the pending pieces of healthier segments, if the spool is full, fails or hangs, or if its index fills 7/16 of the budget. That raises an alert.

**The queue.** Placement still draws each piece's target without regard to speed, but the choice binds only when the write starts. The queue is a list
for each target and health, and a tree of the targets whose links have room. A piece that has waited 3 s, or whose target fails, moves to a node that is not busy.
Health orders the segments up to `repair.threshold`, and age beyond it. Strict order by health would leave each segment's last piece waiting until a storm ends.

**Slow targets** are those with a call of over 2 s. They get one call at a time, and start none beyond three quarters of the writes' memory.
Beyond that, their latest calls are canceled for fast targets, and the pieces return to the queue.

**The commit deadline** belongs to each write and no longer to the lease. A node protects a piece from collection until the deadline in its order, and the
shard accepts the receipt until the same time, so the worker can advance it without asking. A pending piece of an injured segment also outlasts the
failure of its only target, by 10 minutes, or by a day if the segment has become unrecoverable.

A task can now outlive a commit window, so its copy of the slots could hide losses. A lease renewal therefore returns the slots that audits or readers have marked lost.

## Results on real processes

The worker had 256 MiB. Each segment had a health of 30, four fast targets, and one or five at 512 kbit/s. Two holders failed after 30 s, and four more 9 s later,
which only the pending pieces could make up for. The slow links then became fast. The machine was overloaded.

| Segments | Release | With a new piece after 10 s | After 30 s | Unrecoverable at the end | Highest sampled process size |
|---|---|---|---|---|---|
| 200 of 8 MiB | ad2f78fe | 178 | 189 | 11 | 549 MB |
| | Now | 200 | 200 | 0 | 534 MB |
| 20,000 of 7 kB | ad2f78fe | 11,698 | 13,201 | 5,627 | 528 MB |
| | Now | 20,000 | 20,000 | 0 | 541 MB |

Each row is one run. An earlier run of the last row took its final sample 12 s after the link became fast. Every piece had been sent, but the scan still
counted 512 segments, which is one call. The repetition waited for the count to settle.

## Cost

`storm --nodes 105` ran on four cores of a loaded machine, alternately. The figures are useful MB/s.

| Segments | ad2f78fe | Now |
|---|---|---|
| 20,000 of 29 KiB | 210, 193, 219 | 202, 197, 218 |
| 56 of 32 MiB | 699, 818, 737 | 835, 678, 738 |
| 56 of 32 MiB, `--links internet` | 377, 333 | 351, 312 |
| 56 of 32 MiB, with a first version that cached the inputs of every large segment | 1,090, 856 | 807, 652 |

So only slow reads are cached. The 7% on emulated links are unexplained, and do not appear on an idle AMD EPYC with 32 cores. There,
`storm --nodes 1008 --segments 300 --size 32MiB --links internet --uploads 0 --downloads 0`, in memory, reached 1,648, 1,861 and 1,783 MB/s with ad2f78fe, and
1,971, 2,027 and 1,940 with 003ebd47.

Four cores hid a serial section. On the 32 idle cores, `storm --nodes 400 --segments 100000 --size 29KiB` repaired 9,244, 9,650 and 10,584 segments a second,
against 9,455 (on a noisy host), 15,056 and 16,625 with ad2f78fe. In 13 of 13 goroutine dumps of a loaded machine, the delivery was busy. It took about 45 µs per
segment, mostly for cache misses. Three changes lowered that to 30 µs, and were only measured together:

| Change | Share of the delivery's profile before |
|---|---|
| A list for each health replaces each target's heap, whose comparisons read the pieces | 24% |
| Another goroutine fills and submits a call of many writes, so the delivery no longer waits for the session's mutex | 19% |
| Another goroutine recycles the blocks | 7% |

On the idle cores, f5d0eebc then repaired 11,321, 11,529 and 13,611 segments a second, alternating with 10,085, 14,614 and 14,909 for ad2f78fe.
The host was noisy in all six runs. **The ratio of the medians is 0.79, and the target at least 0.9.** The worker takes 0.55 instead of 0.48 ms per segment.

Its time was spread over the first access to each piece, write and task, all of which other cores had written. The queue is now an array for each target and health, so the next
pieces are known in advance, and the delivery reads 32 of them with their tasks in a loop before it uses any. The fields that a receipt changes are adjacent. In one profile
each, on five cores of a loaded machine, handling the ended writes fell from 441 to 266 samples, and starting calls from 253 to 169, for 27,900 segments.

On the 32 idle cores, alternately, in segments a second. The second comparison includes [the background rate](background-rate.md) in its final form:

| ad2f78fe | Compared build | Ratio of the medians |
|---|---|---|
| 8,611, 11,786, 13,534 on a noisy host | 3f52d7d9: 12,162, 13,226, 11,326 | 1.03 |
| 2,778 on an overloaded host, 14,505, 16,774 | 85ea1185: 12,422, 14,282, 12,840 | **0.89, and the target is 1.0** |

The second is the more reliable. After the first 2 s, the two quiet pairs repaired 15,400 and 16,400 a second against 16,600 and 17,700, with 7 cores idle and the rate
mostly unused. In the first 2 s they repaired 17,000 against 22,000 and 27,000, which is about half of the difference. The rate's start and the spacing of small batches
are the likely causes of that, and were not separated. Whether the delivery still limits the rest is unknown. The customers' worst p99 was 60 to 71 ms against 62 and 76.

Partitioning the delivery over several goroutines was not built. The order by health, the memory of writes and the spool would each need coordination between them, and
the benchmark's machine is three quarters busy.

One lead is unconfirmed. Beside an exiting node that stalled, an honest one that was restarted six times needed over 170 s to exit in 2 of 3 runs, and 41 s in the third.

## Reading each segment once

A job fixed its outputs before its reads. The nodes of an outage are marked offline over several seconds, so repair started with a part of the losses,
and a second repair read the segment again. The same happened for each few nodes that joined a fleet without targets.

- A job now keeps its inputs until all have arrived, and plans again if the fleet has changed. That needs no more memory, because the outputs of a range replace its inputs.
- A task whose pending pieces no longer suffice starts another job under the same lease. Before, it released the segment, and both jobs wrote the same slots.
- Inputs that took over 3 s to read, or whose repair stays below a health of 60, remain cached for 10 minutes in memory that nothing else needs.

With 112 nodes on links of 3 Mbit/s and three of seven regions killed, ad2f78fe repaired 56 segments of 4 MiB 106 times in 27 s, and read 1.91 times the
minimum. Now it is 56 times in 19 s, and 1.01 times. Each is one run.
With three nodes joining every 5 s, in virtual time, repair read 6.0 times the minimum before, and now stays within 1.1. On real processes behind links of 3 Mbit/s, three runs of the first case read 1.01 times the minimum each, in
56 repairs and 18 s. Three in which 21 nodes returned in groups of three, every 5 s, read 1.00 to 1.01 times. The cache belongs to one worker,
and the scheduler does not know it, so several workers save less.

## The reference test, and wrong guesses

`TestLowestHealthFollowsAReferenceSchedulerWithUnlimitedMemory` draws 4 to 21 targets of 10 kB/s to 10 MB/s, up to half of them frozen, and small or large segments.
A worker with 16 MiB must raise the lowest health within 1.25 times the time of an ideal scheduler, plus 5 s, plus 2.5 s per budget of pieces. Four of its first six
seeds failed, after the fixed scenarios of all earlier bugs had passed. Now 100 of 100 pass (`-reference.count`), and ad2f78fe fails three of the first six.

| Wrong guess | What happened | Change |
|---|---|---|
| Only memory couples the segments | The limiters of the worker's own link start at 8 calls and 256 KiB, and frozen targets held both | A worker assumes a link of at least 64 calls |
| One limit for all slow targets suffices | Frozen targets kept three calls each, and starved those that were only slow | Further calls are canceled while any target waits |
| Age is a good order within one health | Two links of equal rate served the same segments in step, so the lowest health rose half as fast | Starting a write moves an urgent segment to the end of its health |
| A task may keep the placement rules of its plan | Its pieces waited without targets while the segment fell to 33, although urgent repair could have exceeded the caps. A model that tested the product found it | Each assessment updates the rules, and such pieces delay no further job |
| Canceling a slow target's further calls is free | They restarted at once. A test counted 754 MiB written while the links carried 82 | No call is canceled in its first 2 s, and none overtakes while writes wait for memory |
| A link's initial window of 512 KiB is harmless | At 125 kB/s it delayed a lower health by 4.6 s | Two calls until a rate is measured, and one large piece in each |

The reference itself was too strong at first: it chose a segment when the receipt arrived, which no sender can. Its links now start two calls late.

## Limits

- A restart of the worker loses its pending pieces, except those in [checkpoints](bugs/K6-restart-discards-rebuilt-pieces.md).
- Frozen targets can fill the slow targets' memory until their calls time out. That takes 21 of them with the smallest budget and the largest segments, and 174 with the default.
- The index of the pending pieces takes 1,792 bytes for a segment and 576 for a piece, and may fill 7/16 of the budget. With the default of 2 GiB that is 390,000 segments with one
  pending piece each, or 49,000 with 30. Beyond it, a job displaces the pieces of the healthiest segments, if those are healthier than its own. They lose only what no worker could
  have stored yet, but a further failure can then destroy them: in a test with room for 3,060 of 4,000 segments, six further failures left a health of 28.
  `TestFullIndexDropsOnlyTheHealthiestPiecesAndBlocksNoLowerHealth` checks the order, and fails if it is reversed. An index on disk was not built.
- The delivery is one goroutine, which can limit the rate of small segments on many cores.

## The timeouts

| Situation | What happens |
|---|---|
| A target is slow or fails | The worker sends the piece to another node. If none has room, the piece waits and other segments continue. It gives up such a piece once its segment has a health of 60 and needs no more work, or after 10 minutes without any target. For an unrecoverable segment that is 24 hours. |
| More nodes fail, or new ones join | The worker adds their pieces to the repair. While it has free memory, it keeps the sources of slowly read and partly repaired segments for 10 minutes. |
| The worker stores no piece of an urgent segment for 10 s, or of another injured one for a minute | An idle or much faster worker tries too, and takes the segment over if it stores a piece. Waiting for the bandwidth limit extends those times. |
| The worker stops | Its segments return to the queue after 3 s, and its undelivered pieces are lost unless they have checkpoints. |
