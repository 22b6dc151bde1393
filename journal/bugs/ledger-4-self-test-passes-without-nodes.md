# ledger-4: a gateway passed its self-test when no read was possible

A model that tested the product found it. With 4 of 42 nodes online, neither `GatewayCannotServe` nor `no_gateway` fired.

**Cause.** The self-test dials a sample of the nodes that take pieces, and offline nodes leave that list. Its length decides
nothing, because full nodes leave it too.

**Fix.** The coordinator also says whether fewer than 29 nodes are online, which fails the self-test.

**Test.** `TestSelfTestFailsWhileTooFewNodesAreOnline`.

**Cost.** One pass over the nodes for each list; not measured.
