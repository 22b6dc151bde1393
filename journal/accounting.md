# Recording pay exactly once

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

## Cost

`BenchmarkRecordInterval`, 20,000 nodes and 60,000 accounts, in-memory store, one run of 3 iterations on a shared machine
at a load average of about 170 on 32 cores: 0.40 s per interval, including the summing of reports. The control group
applies nothing else meanwhile. At one interval per 15 minutes that is accepted; at ten times the accounts the entry
should be split by ID range. It was not measured on Pebble.

Reusing the big integers, and sorting records by keys that are read once, took it from 443, 397 and 466 ms to 306, 344 and 307 ms
(alternating, load average about 55), and from 2.3 to 0.7 million allocations. The two were not timed separately. The rest is
80,000 row writes and map lookups. Splitting the entry would change the log's format, and uploads and downloads do not wait for it.
