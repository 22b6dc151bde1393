# accounts-4: the admin log omitted changes after 4,096 bytes

A model that tested the product found it. Padding in one setting hid two changed prices.

**Cause.** The logged request was truncated.

**Fix.** A request is logged whole, or refused above 2 MiB, and pages of the log are bounded in bytes. Only the piece lists of a
reconciliation stay truncated: they would copy millions of pieces into the control state.

**Test.** `TestChangeIsLoggedWholeOrRefused`.

**Cost.** The log grows by the size of each request.
