# latest-3: clocks that went ahead in several steps made a new lifecycle date apply early

A model that tested the product found it, with 12 steps of 15 s. Objects were deleted at least 96 s before their date.

**Cause.** The untrusted offset was the sum of the steps, but its period was that of the largest one.

**Fix.** Each change extends the period by its own size.

**Test.** `TestSeveralStepsOfTheWallClocksAreTrustedOnlyAfterTheirSum`.
