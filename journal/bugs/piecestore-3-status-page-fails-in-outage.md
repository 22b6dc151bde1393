# piecestore-3: a node's status page and metrics fail during a network outage

A model that tested the product found it. With 9 silent coordinators, each request waited 45 s and got no response.

**Cause.** The page gave each coordinator 5 s, which together exceeded its write timeout.

**Fix.** All coordinators share 8 s, after which the page shows the local figures and the error.

**Test.** `TestStatusPageAnswersWhileNoCoordinatorDoes`.

## The owner's commands

`status` and `adopt` also took 45 s, and `exit` 3 minutes. Two silent coordinators used up the page's 8 s although the others worked.

**Fix.** These calls are hedged: a second coordinator is asked after 1 s, and another every 250 ms. With nine, they fail after 7.75 s, and `exit` after 22.75 s.

**Test.** `TestOwnersCallEndsSoonAfterOneTimeoutWhileNoCoordinatorAnswers`.
