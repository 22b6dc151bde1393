# final-1: a worker that started during the access lock exited

**Found by** a model that checked a record of requests under faults. The worker ended with status 1 and "fetch the fleet after epoch 0: access is locked".

**Cause.** The router does not retry the lock, and retries an overload only a few times. A running worker repeats such calls, but its first had no loop.

**Fix.** The first fetch is repeated like the later ones: only a refused certificate ends the process. Gateways, nodes and new coordinators
already waited. There is no cost.

**Tests.** `TestEveryRoleThatStartsDuringTheAccessLockWaitsForTheUnlock` and `TestWorkerThatStartsWithARevokedCertificateExits`, on separate processes.
