# leads-5: one false usage report cleared `RepairSpaceLow`

A model that tested the product found it. A sparse file on one node made its small region the largest.

**Cause.** The choice of the largest region, and the capacity metrics, summed unlimited reports.

**Fix.** Both use the limit of the space budget: no node counts for more than 1/35 of a sum.

**Tests.** `TestFalseUsageReportDoesNotClearTheSpaceError`, `TestOneReportCannotHideLowCapacity`.

**Cost.** The metrics omit the space of a very large node that placement could not use.
