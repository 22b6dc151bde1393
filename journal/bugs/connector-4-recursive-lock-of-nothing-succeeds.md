# connector-4: `legal-hold -r` and `retention -r` succeeded without locking anything

A model that tested the product found it, with an object's key or a mistyped prefix as the argument.

**Cause and fix.** They lacked the check of `cp -r`. A prefix without objects now gives status 1.

**Test.** `TestLocksAndLifecycle/Commands`.
