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

**What remains.** A cut and its changes take about eight consecutive round trips. With all processes and a compiler on three cores, a coordinator's call to *itself* took up to 2.2 s, a round up to 8 s, and a write
about 10 s. Writing the archive took under 30 ms. One demotion, whose transfers must not wait, then still gave gaps of 11 to 19 s. No acknowledged write of that run waited over 10 s for a point.
Without the compiler, three outages gave one gap of 10 s. There is no test of this remainder, which depends only on the available CPU time.

**Cost.** Such coordinators can delay writes for up to 2 s for a cut, and balance their groups more slowly.

**Tests.** `TestOnlyHandshakesWithInputHoldOneOfFewPermits` and `TestNoLeadershipMovesForBalanceDuringACut`.
