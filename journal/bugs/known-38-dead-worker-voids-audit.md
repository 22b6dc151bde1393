# known-38: an audit is void if its worker dies and its piece is replaced

The journal listed it as a gap. A model showed it in a test.

**Cause.** A round that was leased again read the records again. A first fix kept the first reading in the leader's memory, which a
failover lost.

**Fix.** The entry `ConfirmRound` replicates that reading before the first lease. A round without one has reached no node, so reading its
records again voids no audit that a node has seen. Rejected by reasoning: treating every issued round as confirmed. Its piece may have been
deleted and collected before the round was issued.

**Tests.** `TestChallengeOfADeadWorkerOutlastsTheReplacementOfItsPiece` and `TestVoidChallengeStaysVoidAtANewLeader`.

**Cost.** A round takes three log entries instead of two, and its row is written twice; not measured. It needs feature version 3.

**What remains.** [A restore drops pending challenges](known-38-restore-drops-challenges.md).
