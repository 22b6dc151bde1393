# known-38: an audit is void if its worker dies and its piece is replaced

The journal listed it as a gap. A model showed it in a test.

**Cause.** A round that was leased again read the records again.

**Fix.** The control leader leases the tasks of the first reading again.

**Test.** `TestChallengeOfADeadWorkerOutlastsTheReplacementOfItsPiece`.

**Cost.** The leader keeps the tasks of the open rounds in memory.

**What remains.** The audit is still void if the control leader changes too. A restore drops pending challenges, because the node may have
answered them in the lost entries. A node can cause neither.
