# operations-9: `placement.retained_caps` removes the placement limits without `--yes`

A model that tested the product found it. An injured segment then showed full health.

**Cause.** Only the two caps themselves were checked.

**Fix.** Any change of that setting by an operator needs confirmation.

**Test.** `TestSettingsThatEndangerDataNeedConfirmation`.

**Siblings.** A setting needs confirmation if it makes the detection of lost or unserved pieces over twice as slow as its default. So does a repair limit below 100 kB/s,
or one at which the pieces of an average node take over a week. The test fails for any setting that it does not classify. `--dry-run` refuses the timeouts and
the names that the coordinators refuse.
