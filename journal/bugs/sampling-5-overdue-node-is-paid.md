# sampling-5: a node is paid for the time in which its audits are overdue

**Found by** a model that tested the product. A node that failed every audit and read, and then recovered, was paid in full. The manual says that it is unpaid.

**Cause.** `IsPayDeferred` ignored the overdue state, because a broken route from the workers could cause both states.

**Fix.** From feature version 5, overdue time is not deferred.

**What failed.** That alone cost an honest node behind such a route its pay. A proof to a coordinator stops the clock of a pending challenge, but each new control leader forgot the
proof and advanced the clock once more, until the node was overdue. The clock of an unserving node now waits at half of `containment.overdue` until that leader's route check has ended.
A node can also be overdue before it is unserving, which `TestWorkersRouteDisqualifiesCheatersAndNoHonestNode` showed. So a proof to a coordinator ends that state of an unserving node.

**Tests.** `TestOverdueNodeIsUnpaidAlsoWhileItIsUnserving`, and `TestPayOfANodeThatNoWorkerReachesIsDeferred` for the route. That test and the case "also overdue" of
`TestDeferredPayIsReleasedOnlyByATimelyRecovery` used to require the bug.

**Cost.** A node that only the gateways reach, and no worker or coordinator, is unpaid after 10 minutes. An unserving node is overdue one retry later.
