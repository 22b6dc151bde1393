# last-2: an abandoned sample of a node's logs counts as a clean one

**Found by** a model that tested the product. With reads delayed by 25 s, a node ran from a partly erased store. After such a start of an adopted store, the next one was refused.

**Cause.** `runHeaderChecks` reports no erased record after its timeout, and its caller takes that for a sample within the limit, which also ends the exemption of adopted logs.

**Open,** without a test. An untried fix keeps the exemption after an incomplete sample, and refuses the start if no sampled read has succeeded.
