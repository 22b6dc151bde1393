# followup-17: a concurrent `lifecycle set` revived a removed rule

A model that tested the product found it. In 13 of 30 buckets, the rule deleted an object that was put after `lifecycle rm` had returned.

**Cause.** Both commands read all rules and wrote them back without a condition.

**Fix.** They use the client's `UpdateLifecycle`. It sends the revision that it read, apply refuses any other, and the client reads again. Coordinators report the revision from feature
version 5 on, so the commands are unconditional until an upgrade has finished.

**Test.** `TestLocksAndLifecycle/UpdateRevivesNoRule`.
