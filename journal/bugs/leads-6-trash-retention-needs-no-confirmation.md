# leads-6: `set gc.trash_retention=0s` destroyed the pieces of every backup without `--yes`

**Found by** a model that tested the product. After the next restore, 0 of 10 objects were readable.

**Cause.** The hazard check knew four settings, and otherwise only the immediate effect on health.

**Fix.** A model reviewed every setting. These changes need `--yes`:

| Change | Effect |
|---|---|
| Any lower `gc.trash_retention` | Backups lose objects |
| `upload.multipart_timeout`, `upload.stream_timeout`, `containment.deadline`, `reputation.disqualify_delay` or `accounting.period` falls below a day | Parts are deleted, nodes are disqualified, or ledger periods close |
| A repair threshold, a vetting requirement or `repair.space_reserve` falls below its default, a placement limit rises above it, or the subnet rule is turned off | Segments survive fewer failures |
| `node.offline_timeout`, `containment.overdue` or a repair grace rises above a day | Missing pieces count as present |
| The pay for serving exceeds the price of a download | Owners profit from downloading |

The durability rows do not apply to a fleet that is too small to have stored an object. The other settings pause, pace or price work, and setting
them back undoes their effect on data.

**Test.** `TestSettingsThatEndangerDataNeedConfirmation`; `TestMassActionsNeedConfirmation` fails without the fix.

**Cost.** Scripts that make these changes need `--yes`.
