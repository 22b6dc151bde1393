# client-close: a transfer that Client.Close interrupts does not return ErrClosed

**Found by** a model that tested the product, as a lead. A test confirmed it for `Put`.

**Cause.** Closing the pool failed every put, which the upload reported only as `ErrTooFewPieces`.

**Fix.** Such errors also match `ErrClosed`. An interrupted commit matches `ErrUnavailable` too, because it may have taken effect.

**Test.** `TestTransfersInterruptedByCloseReturnErrClosed`. The fix has no cost.
