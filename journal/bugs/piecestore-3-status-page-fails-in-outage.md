# piecestore-3: a node's status page and metrics fail during a network outage

A model that tested the product found it. With 9 silent coordinators, each request waited 45 s and got no response.

**Cause.** The page gave each coordinator 5 s, which together exceeded its write timeout.

**Fix.** All coordinators share 8 s, after which the page shows the local figures and the error.

**Test.** `TestStatusPageAnswersWhileNoCoordinatorDoes`.
