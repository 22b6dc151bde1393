# audit-1: a short audit budget stops every retry

A model that tested the product found it. With a budget 20% short, 37 honest nodes stayed contained and uploads failed.

**Cause.** The coverage floor had strict priority.

**Fix.** Retries get up to half of the budget first. An unanswered one returns nine tenths of its charge, so stalling nodes take little from
the floor. The coverage alert fires as soon as the limit is below what the floor needs.

**Test.** `TestShortBudgetKeepsRetriesAndRaisesAnAlert`.

**Cost.** A short budget lowers the coverage further while nodes have pending challenges. Escalation still gets only what the floor leaves.
