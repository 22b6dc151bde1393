# operations-9: `placement.retained_caps` removes the placement limits without `--yes`

A model that tested the product found it. An injured segment then showed full health.

**Cause.** Only the two caps themselves were checked.

**Fix.** Any change of that setting by an operator needs confirmation.

**Test.** `TestSettingsThatEndangerDataNeedConfirmation`.
