# audit-limit: an exiting node with 32 pending challenges needs only those 32 shares

A model found it by reading, and showed it in a test. An exiting node answered nothing, kept the 32 shares that it was asked for, and proved
them once repair had replaced its pieces. It had no failure, so it could exit with its held pay.

**Cause.** A node at the limit got no new challenge. Any other node still has listed pieces when it answers, and is audited on those.

**Fix.** When such a node requests an exit, and in each service interval of that exit, its pending challenges are filled up to 48. Only the
oldest 32 are sent, or shown in its status. Rejected by reasoning: a higher limit, since the node learns every challenge that is sent.

**Test.** `TestExitingNodeAtTheChallengeLimitNeedsSharesThatItWasNotAskedFor`, with a cheater and with a node whose disk hung.

**Cost.** Such an exit ends one retry interval later. It needs feature version 3.

**Replaced.** The [sealed sample](../sealed-sample.md) has replaced this fix and the tests of its mechanism.
`TestExitNeedsPiecesThatTheNodeWasNotAskedFor` has the scenario.
