# pages-7: a node that had lost all 588 pieces had the verdict "6 of 588 pieces failed"

**Found by** a model that used the pages in a browser.

**Cause.** The text divided by the pieces held, as the rule does, although audits had checked only 6.

**Fix.** From feature version 5 it is "6 of the last 6 checked pieces failed (a sample of the 588 held)". The record does not count the passes between
failures, so if there were any, the text has no number of checks. The rule is unchanged.

**Tests.** `TestVerdictDistinguishesCheckedFromHeldPieces` and `TestBrowserExplainsTheFaultsOfNodesAndSegments/wiped_node`.
