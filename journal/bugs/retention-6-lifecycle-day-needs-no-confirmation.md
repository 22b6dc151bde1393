# retention-6: lowering `lifecycle.day` deleted customers' objects without `--yes`

A model that tested the product found it. `admin set lifecycle.day=1s` reported that no segment was affected, and expired objects a month early.

**Cause.** The list of hazardous settings was kept by hand, and lacked it, `account.deletion_grace` and the end of `lifecycle.paused`.

**Fix.** All three need confirmation. A test requires each duration setting either to need it at 1 s, or to be listed as reversible.

**Test.** `TestShortestValueOfEachDurationIsClassified`, `TestResumingLifecycleRulesNeedsConfirmation`.
