# procedures-7: an override in a trial restore let returning nodes follow it

**Found by** a model that rehearsed an override in the set-up of [restore-5](restore-5-returning-nodes-follow-trial-restore.md).

**Cause.** The record of the override's incarnation dropped `awaits_join_token`, and the addresses at which a real restore stops its predecessors.

**Fix.** From feature version 3, it keeps both. There is no cost.

**Test.** `TestOverrideKeepsTheFencingOfARestore`.
