# leads-8: interrupted exit requests take the audit budget

A model that tested the product found it. One node got 240 audits instead of 5, and the others a third fewer.

**Cause.** Every request drew 16 challenges, and a canceled one committed no exit.

**Fix.** Requests start one exit audit an hour. An exit that starts over 10 s after it gets another.

**Test.** `TestAbandonedExitRequestsGetOneExitAudit`.

**Cost.** None.

**Replaced.** With the [sealed sample](../sealed-sample.md), a request causes no challenge before it is committed, so this fix and its test are deleted.
