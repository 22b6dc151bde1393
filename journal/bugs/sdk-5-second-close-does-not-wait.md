# sdk-5: a concurrent Close returned before the client was closed

A model that tested the product found it. A program that exited after the second `Close` dropped its late pieces.

**Cause.** `Close` returned at once if another call had begun.

**Fix.** It waits for that call.

**Test.** `TestConcurrentCloseWaitsForTheFirst`.

**Cost.** None known.
