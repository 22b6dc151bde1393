# ledger-3: a shorter `reputation.disqualify_delay` disqualified suspended nodes without `--yes`

**Found by** a model that tested the product. Restoring the delay from 7 days to 1 gave long-suspended nodes their verdict at once.

**Cause.** The check assumed that each suspension and pending challenge had just begun.

**Fix.** Any shorter `reputation.disqualify_delay` needs confirmation while a node is suspended. So does any shorter `containment.deadline` or
`node.offline_disqualify_after` while one is contained.

**Test.** `TestShorterDeadlineNeedsConfirmationWhileItRunsForANode` fails without the fix.

**Cost.** The command also asks if the verdict is more than a day away.
