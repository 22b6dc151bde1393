# followup-21: a worker without file descriptors keeps a stalling node from being contained

A model that tested the product found it. The node stayed online with 32 pending challenges.

**Cause.** A timeout needs a second worker's confirmation, and the retries were left to one whose attempts were void.

**Fix.** A worker whose last attempt at a node was void is no alternative for that node, and the next retry goes to another worker.

**Test.** `TestWorkerThatCannotDialDoesNotPreventContainment`.
