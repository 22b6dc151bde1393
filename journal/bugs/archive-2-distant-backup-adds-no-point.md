# archive-2: a backup over 250 ms away added no restore point under load

**Found by** a model testing the product.

**Effect.** All 996 uploads of a minute were lost.

**Cause.** A cut needed a window without commits that was as long as the backup's round trip.

**Fix.** A coordinator [takes the cut](../continuous-backup.md#how-a-cut-is-formed). At a round trip of 1 s, the same run lost 1 s of uploads.

**Test.** `TestDistantBackupGetsCutsDuringWrites`.
