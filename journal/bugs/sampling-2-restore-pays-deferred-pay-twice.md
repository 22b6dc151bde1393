# sampling-2: a restored ledger releases deferred pay that was already paid

A model that tested the product found it. A period of 32 s paid 58 s.

**Cause.** `ledger resume --last-paid` kept the deferrals of the backup, which the lost history had released.

**Fix.** From feature version 5, it drops them if a later period was paid. A statement does not say what it released, so a node that was unserving from the backup
until the restore loses the deferred pay from before the backup, at most `accounting.deferred_pay_limit`.

**Test.** `TestRestoredDeferralIsNotPaidAfterALaterStatement`.
