# sampling-5: a node is paid for the time in which its audits are overdue

**Found by** a model that tested the product. A node that failed every audit and read, and then recovered, was paid in full. The manual says that it is unpaid.

**Cause.** `IsPayDeferred` ignores the overdue state on purpose, because one fault can cause both states. So the manual may be what is wrong.

**Open.** No fix has been tried. `TestOverdueNodeIsUnpaidAlsoWhileItIsUnserving` is expected to fail.
