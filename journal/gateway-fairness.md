# Fairness between accounts in a gateway

**Decision.** Memory, spill files, permits, copy slots, XML buffers and connections each use one semaphore type, `fairshare.Semaphore`. An account gets
more only while it holds at most three times what would stay free. That factor falls once less than a quarter is free.
The waiting account that holds least is served first.

## The problem

Every budget was a queue in order of arrival. A slow client holds its grant for minutes, so one account filled both the budget and the queue.

## Measurements

84 nodes, one coordinator and one gateway on loopback. One account runs 250 uploads of 64 MiB at 64 KiB/s, or 600 downloads at 32 KiB/s.
From 4 s after their start, another puts and gets 3 MiB in a loop for 10 s. These are the medians in ms of three alternating runs, on a shared
machine of 32 cores at a load of 60 to 85. a299222 completed only one round in each loaded run.

| Other account's request | a299222 | Now |
|---|---|---|
| PUT, calm | 36, 19, 49 | 42, 36, 33 |
| PUT beside 250 uploads | 28,623, 28,823, 28,680 | 46, 29, 33 |
| PUT beside 600 downloads | 51, 32, 52 | 40, 51, 52 |
| GET, calm | 20, 12, 26 | 27, 19, 17 |
| GET beside 250 uploads | 39, 50, 37 | 25, 16, 15 |
| GET beside 600 downloads | 11,167, 10,872, 12,543 | 22, 25, 20 |

The worst ratio of medians is 1.6. The slowest single request took 167 ms, against 75 ms in the calm phase of that run.
The first run of "Now" had the old transfers and the old 1 GiB, so it shows this change by itself, with a peak of 693 MB. The other two
had the new transfers and a 4 GiB limit, and peaked at 1.7 GB. All three include `TCP_NOTSENT_LOWAT` of 256 KiB, which keeps the
kernel from taking 4 MB for each slow reader. That was not measured by itself.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Round robin between accounts | It orders the queue, but the newcomer still waits for a release, which a slow client makes after minutes. |
| Evict the largest holder | Downloads do that. For uploads it cut segments at sizes that depended on other traffic, and the newcomer still waits for the eviction. |
| A fixed cap per account | A low cap wastes an idle gateway, and a few accounts exhaust a high one. |
| **A cap relative to the free capacity** | No wait and no setting. Of 256 units, accounts that arrive in turn and never release get 192, 48, 12, 3 and 1. Accounts that release converge to equal shares. |

With a constant factor the free part falls geometrically, so a handful of accounts filled a gateway. Below a quarter, the factor is now
proportional to the free part, which then falls harmonically: 4,096 units last for 38 accounts instead of 7. A lone account is unaffected.
Ten accounts that opened stalled uploads in turn, on a gateway process with default limits, got:

| Factor | Connections |
|---|---|
| Constant | 3,072, 768, 192, 48, 12, 0, 0, 0, 0, 0 |
| Proportional | 3,072, 579, 190, 85, 46, 28, 18, 13, 10, 7 |

Dividing by the number of holders would let many small accounts throttle a large one on an idle gateway. No rule without eviction serves
unlimited accounts, and the refusal is a `SlowDown` that changes nothing.

The cost is that a lone account uses three quarters of a gateway. A caller without an account, such as the command line or a coordinator's
gate, has the whole capacity in order of arrival, as before.

## Details

- Permits were taken before authentication, where the account is only a claim. They are now taken after it, so a refusal also costs
  a signature check. Lookups of unknown access keys have their own gate.
- An XML body is read before its signature can be verified, so it is charged to the access key that it names. Someone who knows that
  key's ID can take that account's share of the XML buffers, and no other's.
- A request's first wait ends after 20 s with `SlowDown`. Later ones get 5 minutes: an upload also waits for its own earlier segments,
  and a refusal would waste them.
- Spill files had one limit for the process, so one account could take it and force the slow uploads of others into memory. They take
  their share in steps of 1 MiB. Reserving whole segments would have ended at 192 slow uploads.
- A download was cut when no write had progressed for the stall timeout by the clock, which included pauses of the gateway itself. That is a
  cause of `SlowClientsAreServed` failing under load: with three pauses of 1.1 s it failed in 1 of 3 runs. The gateway now counts eight checks without
  progress, and the unchanged test passed 3 of 3. A pause during a read, such as of the TLS handshake, still counts.
