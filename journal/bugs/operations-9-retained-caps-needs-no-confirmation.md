# operations-9: `placement.retained_caps` removes the placement limits without `--yes`

A model that tested the product found it. An injured segment then showed full health.

**Cause.** Only the two caps themselves were checked.

**Fix.** Any change of that setting by an operator needs confirmation.

**Test.** `TestSettingsThatEndangerDataNeedConfirmation`.

**Remaining.** An audit rate or a repair bandwidth limit near zero needs no confirmation. `TestRatesThatAlmostStopAuditsOrRepairNeedConfirmation` is expected to fail.
