# archive-5: a repeated restore used the point of a canceled one

**Found by** a model testing the product.

**Effect.** It lost the writes in between, and printed "1s ago".

**Cause.** It took the first attempt's time as the present.

**Fix.** Each attempt selects its point anew. It resumes only for the same point, otherwise discards the earlier attempt, and says which.

**Test.** `TestInterruptedRestoreOfAnotherPointIsDiscarded`.
