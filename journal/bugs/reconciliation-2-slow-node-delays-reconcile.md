# reconciliation-2: one slow node delayed `reconcile`, and so kept audits paused

**Found by** a model that ran a fault schedule. With 150 segments on separate processes, `reconcile --mark-unread` took 91 s beside a stalling node.

**Cause.** The listing and each verification spent all attempts on that node. One that answered just within each timeout delayed every page.

**Fix.** A node that has failed in one pass gets one attempt in the next. That gave 41 s, but 145 s beside a node with a delay of 5 s. So with
`--mark-unread`, while audits are paused, each node also has a time budget: 20 s, plus for each call 1 s or ten times the mean of the other nodes.
Beyond it, its pieces count as unread. Both cases then took about 40 s, one run each.

**Cost.** That flag also marks the pieces of an honest node that is so slow. It collects no garbage, and a run after audits have resumed waits for it
and lists them again. A run without the flag waits for every node, since it could not succeed otherwise.

**Tests.** `TestNodeThatFailedInAnEarlierPassGetsOneAttempt` and `TestDelayBudgetSkipsOnlyANodeThatIsMuchSlowerThanTheOthers`.
