# audit-10: a piece that downloads report as corrupt stays healthy

A model that tested the product found it. Six pieces with a wrong last share were reported 30 times and never repaired.

**Cause.** A report named no stripe, so a random one was challenged. A loss that repair found was challenged at stripe 0.

**Fix.** A download reports its stripes, and each is challenged as an ordinary share, so a customer's report cannot demand more of a slow
node than an audit does. The report of an older client covers the whole piece. A node has up to 8 queued reports. A loss that repair found
is challenged as its whole range.

**Test.** `TestEveryShareOfAReportedRangeIsChallenged` and `TestWrongRangeIsReportedBeforeItsPieceIsStoredAgain`.

**Cost.** Reports cause up to 32 challenges a second in the cluster. The challenge of a range needs feature version 3.
