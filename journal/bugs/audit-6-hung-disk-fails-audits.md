# audit-6: a node whose disk hangs is suspended because its page cache answers

A model that tested the product found it. An intact node had 14 failures as `withheld`.

**Cause.** Such a node answers exactly as a selective staller does, until its disk returns.

**Fix.** A challenge that failed by a timeout is still repeated. Its proof withdraws the failure and the lost mark, and the last withdrawal
ends the suspension. A piece that repair has stored again proves nothing. A first version left 2 slots lost, because a second timeout of one
piece disabled the clearing; such a challenge stays pending instead. Rejected by reasoning: a node that stops using its cache, which covers
neither older nodes nor one hung disk of several.

**Test.** `TestNodeWhosePageCacheAnsweredDuringAHangHasNoFailure`.

**Cost.** It needs feature version 3. The node is suspended while its disk hangs.
