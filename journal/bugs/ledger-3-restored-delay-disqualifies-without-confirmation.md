# ledger-3: a shorter `reputation.disqualify_delay` disqualified suspended nodes without `--yes`

**Found by** a model that tested the product. Restoring the delay from 7 days to 1 gave long-suspended nodes their verdict at once.

**Cause.** The check assumed that each suspension and pending challenge had just begun.

**Fix.** Any shorter `reputation.disqualify_delay` needs confirmation while a node is suspended. So does any shorter `containment.deadline`
while one is contained. The check of `node.offline_disqualify_after` uses the age of each node's oldest pending challenge.

**Failed attempt.** Without that age, lowering the limit from 30 to 20 days needed confirmation during any outage.

**Test.** `TestShorterDeadlineNeedsConfirmationWhileItRunsForANode` fails without the fix.

**Cost.** The command also asks if the verdict is more than a day away.
