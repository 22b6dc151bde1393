# tools-4: an invoiced adjustment was charged again after a restore

**Found by** a model that tested the operator's tools. It repeated the commands since the backup, as the manual says, and an adjustment of 500 with
its original `--id` appeared in a second period.

**Cause.** The IDs of adjustments were only in the lost metadata.

**Fix.** The nodes' statement of a closed period lists the IDs of the last 4,000 adjustments, also those of accounts and of earlier periods.
`ledger resume --last-paid` records them again.

**Cost.** A field in that statement and in the command. A statement of 7556186 lacks it.

**Test.** `TestPaidAdjustmentIsNotRepeatedAfterARestore`.
