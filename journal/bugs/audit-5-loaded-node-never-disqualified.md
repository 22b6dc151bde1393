# audit-5: a loaded cheater is never disqualified

A model that tested the product found it. A suspended node stalled its recheck while customers downloaded from it.

**Cause.** Load excused the timeouts of a recheck for ever, and those of a pending challenge for 10 minutes.

**Fix.** Load excuses no challenge of a share. Instead the worker repeats a request that gets "busy" until `audit.timeout`, and [the node
keeps room for it](node-2-send-limit-fails-audits.md).

**Test.** `TestLoadExemptsNoPendingChallengeAndNoRecheck`. The real cheater was disqualified 34 s after its suspension.

**Cost.** A node that cannot deliver a share within 15 s gets no new pieces until its retry, even if it is loaded.
