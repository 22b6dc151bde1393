# Access log

**Decision.** A gateway writes one line for each request to a file of its own, through a queue that drops lines instead of blocking. A trace in the
request's context records what it waited for. Coordinators log the changes of clients that bypass the gateways.

## Problem

With six regions frozen, a GET took 8.1 s, and its request ID was in no log. Neither was the deletion of a bucket with all its backups.

## Destination

| Option | Result |
|---|---|
| Standard error | One queue of 4 MiB for both logs, so a blocked destination drops errors in favour of access lines. |
| Standard output | The queues are separate, but systemd gives both streams one rate limit, by default 10,000 lines in 30 s. A gateway with 500 requests a second would lose its errors. |
| **A rotated file with a size limit** | Chosen. It needs no set-up and cannot fill the disk. `stdout` remains for containers. |

With an unread named pipe as the file, 8,000 requests with keys of 1,000 bytes took at most 9 ms each. The reader then received 3,415 lines, and both the
metric and the error log reported the other 4,585.

## Explaining a slow request

A tracing system would need a collector, and sampling misses the one request that a customer asks about. So every request has eight counters. Each
is the time during which at least one wait of its stage was open. A sum would let the parallel calls of a listing, or a download's read-ahead, exceed
the request's duration.

Two guesses were wrong, and both showed when the CLI read from 42 nodes that were frozen for 8 s:

- The slowest node was first taken from the ranges that the download had used. But stalled calls are replaced, so that named a node which
  had answered in 0.9 s. Every call now counts, also a failed or an abandoned one.
- The client's threshold used the same figure, so it logged nothing. It now uses the longest wait for a range.

## What is never logged

The line has no query string, which can hold a signature. The key of an unauthenticated request ends before a `?`, because a URL that was encoded twice
has its signature there. A key ID appears only if the key exists, because a user who swaps the two variables sends the secret in
its position. `slog` quotes and escapes the values, and each one that a caller chooses has a size limit.

## Cost

| Measurement | Result |
|---|---|
| `BenchmarkAccessLog`: four spans and one line, three runs on a loaded machine | 6.0 to 6.9 µs as text, 6.1 to 6.4 µs as JSON |
| Profile of a gateway on two saturated cores during `rclone move`, with cold caches | 15 of 396 samples, or 4%: about 25 µs a request |
| A line of rclone's requests | 283 bytes |

At the fleet's 16,000 requests a second that is 0.1 to 0.4 cores and 4.5 MB/s in total, so the standard handlers of `slog` were kept. Lines are written
in batches, at most 50 times a second.

A coordinator logs deletions by the Go client once a minute for each key and bucket. A line for each would let one `rm -r` displace its errors, and would add to
the cost of the busiest process. So those lines show who deleted in a bucket, but not every object.
