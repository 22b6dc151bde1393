# core-8: a node stays offline at the failed one of two addresses

A model that tested the product found it.

**Cause.** No other address was dialed while the host name listed the recorded one.

**Fix.** All addresses of an unreachable node are dialed.

**Test.** `TestUnreachableNodeMovesToAnotherAddressOfItsHostName`.

**Cost.** Up to 5 dials per offline timeout for such a node.
