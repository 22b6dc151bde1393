# backlog-3: an exiting node with 0.15% of its pieces corrupt is disqualified

A model that tested the product found it. 6 of a node's newest pieces were corrupt, of 4,000, and its verdict was "6 of 898 pieces failed".

**Cause.** An exit reaches the newest pieces last. The piece rules divided by the largest count at the failures, which the exit had already
reduced, to 0 for a challenge that was answered after the last piece had moved.

**First fix.** The control leader replicates the count that it has at the start of an exit. It is the minimum of the denominator for up to 10
failed pieces. Without that bound, [large losses passed](denominators-3-truncated-failure-count.md).

**Cost.** One log entry per exit, and feature version 3. A node that drops up to 10 of its last pieces, if they are under 0.5% of the
initial ones, is caught only by random challenges.

**Second fix.** The score had the same bias, and so had the piece rules from 11 failures on. The [sealed sample](../sealed-sample.md) now decides, and
the piece rules always divide by the initial count. The score can still suspend the node during its last moves, which costs it the pay for its remaining pieces.

**Tests.** `TestSlowExitWithCorruptLastPiecesEnds` and `TestFailuresOfAnExitAreComparedWithItsInitialPieceCount`.

**Failed attempt.** Multiplying a failure's weight by the remaining fraction of the pieces protects that node, but also cheaters. The table has the
suspensions in 100 exits, in a simulation of the score alone, in which failed pieces stay in the sample.

| Loss | Exit duration | Constant weight | Scaled weight |
|---|---|---|---|
| The last 0.15% | 24 h | 100 | 0 |
| The last 0.15% | 1 h | 89 | 0 |
| 1%, uniform | 1 h | 74 | 20 |
| 2%, uniform | 1 h | 99 | 81 |

**Open (K40).** `TestExitWithDamagedLastPiecesIsNotSuspended` and `TestSampleSeparatesLossesNearItsLimit` are the expected failures.
A sample of 1,024 cannot separate the losses on both sides of its limit. By calculation, 4,096 challenges would disqualify 2% of the exits that lack 0.39%, instead of 11%,
for four times the storage and the traffic, and would still err near 0.6%. That was not built.
