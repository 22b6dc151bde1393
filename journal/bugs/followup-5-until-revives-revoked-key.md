# followup-5: --until revived a key whose revocation the archive had

**Found by** a model testing the product.

**Effect.** The leaked key whose damage the restore undid worked again.

**Cause.** The restore read nothing after its point.

**Fix.** It loads the last control state of each later history, and repeats and prints its revocations, rotations and suspensions. It only removes access, so it also repeats a thief's revocations, and a customer who rotated a key needs a new one. Later retentions and legal holds are still lost.

**Test.** `TestRestorationWithdrawsWhatALaterStateHasWithdrawn` and `TestRestoreToAnEarlierPointKeepsLaterRevocations`.
