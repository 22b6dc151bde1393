# manual-2: --until revived a join token that was revoked after an earlier restore

**Found by** a model that followed the manual. A new node joined with the revoked token.

**Cause.** A revocation removes the token's record. The absence of a record counted only in the restore point's own log, because another log may just have lost it.

**Fix.** A token that any later state lacks is revoked. So is an absent access key that was created before the entries which that state's recoveries lost.

**Cost.** A restore that undoes an earlier one revokes, and prints, the tokens which that one had lost.

**Tests.** `TestRestorationWithdrawsWhatALaterStateHasWithdrawn` and `TestKeyThatALaterRecoveryKeptAndThenEvictedIsRevoked`.
