# scale-3: no restore point was added while the fleet reconnected

**Found by** a model testing the product.

**Effect.** With 7,200 returning nodes and coordinators of one core each, acknowledged writes were in no point for up to 26 s.

**Cause.** Thousands of runnable TLS handshakes delayed every message by seconds. That widened the window of a cut, and fixed timeouts discarded slow cuts.

**Fix.** Each row adds to the previous ones. All ran once, with up to three outages, on a host of 32 cores with a load of 30 to 130, so the rows are not exactly comparable.

| Change | Gaps over 10 s | Writes without a point for over 10 s |
|---|---|---|
| A coordinator takes the cut ([archive-2](archive-2-distant-backup-adds-no-point.md)) | 47 s, in the only outage | 2 |
| At most one runnable inbound handshake for each core | 13 and 11 s | 0 |
| The same for dial-backs | 14 and 23 s | 0 |
| A slow cut continues while another coordinator is asked, and delays writes at once | 17 s | 0 |
| Twice the time for the marks, and fewer concurrent dials of order probes | None | 0 |

**Second cause.** A cut fails if a group changes its leader during it. An overloaded coordinator is demoted, and the balance then moves about one group a second, for 15 s. A cut took 2 to 5 s there,
and five of six failed cuts in one run named a group that had just moved for balance. Coordinators now start no such transfer during a cut. With 64 shards, round trips of 300 ms and a restarted coordinator,
the longest gap fell from 15 s to under 10 s, and the failed cuts from 6 to 0, in one run each.

**Third cause.** Fixed timeouts discarded the cut of a slow leader, and grew only after four failures. A cut now waits for a coordinator while that leads a group, which a frozen one stops doing within an election.
The time for confirming the marks follows the measured round trip, and the second clock reading runs beside the mark, which saves a round trip.

| Three outages, with all processes on three cores of a busy host, once each | Failed cuts | Gaps over 10 s | Writes without a point for over 10 s |
|---|---|---|---|
| Before, at a load of about 90 | 3 | 14 s | 0 of 16 |
| After, at a load of 40 to 70 | 1 | None | 0 of 88 |

The loads differ, so that shows no size of the gain. With 18 kills and freezes, `BenchmarkContinuousBackup` then had a worst age of 4.1 s.

**What remains.** A cut and its changes take about seven consecutive round trips. With a compiler on the same three cores, a coordinator's call to *itself* once took 2.2 s, and points are then over 10 s apart.
No asynchronous backup is newer than its calls are slow, so a fix could only raise the slowness at which that begins. Overlapping cuts would delay writes for most of the time, and were not tried. `TestCutOfOverloadedCoordinatorsTakesUnder10Seconds` is an expected failure.

**Cost.** Such coordinators can delay writes for up to 2 s for a cut, and balance their groups more slowly.

**Tests.** `TestCutWaitsForASlowLeader`, `TestOnlyHandshakesWithInputHoldOneOfFewPermits` and `TestNoLeadershipMovesForBalanceDuringACut`.
