# Recording pay exactly once

**Decision.** The state machine derives each interval from the end of the last. One entry fixes its end, one entry per page of 512 IDs
accrues it, and one finishes it. [Traffic and held pay](paying-for-service.md) and [dates](wall-clock-dates.md) have their own files.

## Problem

Pay is the integral of stored bytes over paid time. The control leader that samples the shards can die before, during or
after its proposal, and a retry must neither pay an interval twice nor drop it.

## Options

- **The proposer names the interval** (for example "hour 481"), and the state machine remembers which it has seen. A
  long outage then leaves hours to backfill or to skip. Not built.
- **The state machine derives the interval** as the end of the last one until the time of the entry. Overlap and gaps are
  impossible by construction, and the proposal carries only holdings. Chosen. A sequence number in the command also
  rejects a stale sample. `TestAccountingRecordsEachIntervalOnceAcrossFailovers` kills the leader three times at an
  interval of 200 ms, and finds every total equal to bytes times milliseconds, with no tolerance.

For the paid state, sampling the facts with the holdings would pay a node that is online only around each sample. The
module observes fact changes instead and subtracts each unpaid span.

## Arithmetic

A node with 100 TB holds 2.6e20 byte-seconds a month, beyond uint64. Rounding to byte-hours or microunits per interval
would pay nothing to a small node: 1 GB earns 0.52 microunits per 15 minutes. Totals are therefore big integers of
byte-milliseconds and of byte-milliseconds times price, divided once for display.

## Cost of one entry for all parties

`BenchmarkRecordInterval`, 20,000 nodes and 60,000 accounts, in-memory store, one run of 3 iterations on a shared machine
at a load average of about 170 on 32 cores: 0.40 s per interval, including the summing of reports. The control group
applies nothing else meanwhile. At one interval per 15 minutes that was accepted at first.

Reusing the big integers, and sorting records by keys that are read once, took it from 443, 397 and 466 ms to 306, 344 and 307 ms
(alternating, load average about 55), and from 2.3 to 0.7 million allocations. The two were not timed separately. The rest is
80,000 row writes and map lookups.

## Pages

Liveness, audits and bucket changes waited behind that entry, and the wait grew with the number of accounts.

- **Make the entry faster.** It stays proportional to the fleet. Not pursued.
- **A clock per party**, so that batches are independent. Each line would then cover a slightly different time than its period, and the
  exact check of bytes times milliseconds would be lost. Not built.
- **Fix the end first, then accrue pages in order.** A cursor in the period lets the next leader continue, with a new sample. Chosen.

The difficulty is a node whose facts change after the end is fixed and before its page is accrued. The first such change stores the
node's paid time for the pending interval. `TestNodeEarnsForExactlyItsPaidTime` changes facts and fails leaders between all entries.
Closing a period also wrote every node's meter in one entry, so it moved into the pages.

Real processes: 3 coordinators with their stores on tmpfs, 42 nodes, and 80,000 accounts with one object each. One client updated an
account in a loop, at `accounting.interval=2s`. Each run gives the longest update in each of five windows of 2.5 s. The two
programs alternated on copies of the same cluster, on a shared machine at a load average of 70 to 130 on 32 cores.

| Run | a299222: median window, worst | Pages | Pages, with no interval |
|---|---|---|---|
| 1 | 697 ms, 798 ms | 19 ms, 27 ms | 14 ms, 16 ms |
| 2 | 412 ms, 515 ms | 30 ms, 70 ms | 19 ms, 162 ms |
| 3 | 419 ms, 491 ms | 41 ms, 99 ms | 28 ms, 55 ms |

Without intervals, a299222 had medians of 16, 10 and 13 ms and at most 23 ms. The outliers of the last column were not traced; that
program differs from a299222 in much more than the ledger.

`BenchmarkRecordInterval` (20,000 nodes and 60,000 accounts, same machine, alternating): the one entry took 261, 326 and 310 ms. The
median page takes 2.0, 1.9 and 1.7 ms, and the longest of 480 took 104, 17 and 12 ms. A whole interval costs more, 721, 503 and 416 ms,
which at one per 15 minutes was not profiled.

## After a restore

The restore used to close the open period at once. If the lost cluster had closed it too, its pay, released held pay and balances were
listed again, under recurring period numbers. An override simply continued the period, with the same result.

Only the operator knows what was paid. So a loss of control entries now *interrupts* the open period, and `accounting.paused` cannot be
cleared until `ledger resume` has closed it. One statement suffices, since held pay and balances are totals and every node that has either has
a line. Periods up to the paid one become *superseded*, and have no statement. The next starts at the time of the restore, so a late
command costs no pay.

Negative adjustments were rejected: they would pay twice and then reclaim, which fails for a node that has exited. The input is JSON,
because CSV has no period and passes through spreadsheets. An override now also drops the time and traffic since the last interval.
