# audit-3: one restart makes a worker's broken route count against a node

A model that tested the product found it. Three nodes that one of two workers could not reach were unpaid without end after a restart of 3
s.

**Cause.** One failure at a second witness corroborated all later failures at the first.

**Fix.** Above half of its limit, the score rises only in an interval with a refusal, or with a failure at another witness than the previous
one. Otherwise it falls. Each challenge goes to another witness than the last accuser, and one witness's timeouts do not interrupt a
recovery.

**Test.** `TestRestartsDoNotConfirmOneWorkersBrokenRoute`.

**Cost.** The stored field `first_accuser` holds the last accuser.
