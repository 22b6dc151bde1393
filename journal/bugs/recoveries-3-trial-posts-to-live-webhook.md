# recoveries-3: a trial restore that recognized itself only after its start posted to the live webhook

**Found by** a model that tested the product, with a `cluster restore` that could not reach the live cluster.

**How it showed.** The webhook received a node's `node.offline` twice, with different IDs.

**Cause.** Delivery read only the stored flag of a trial, and not the verdict of the running coordinator.

**Fix.** Delivery uses `Fence.MayBeTrial`, which also holds until the first verdict. The webhook then received the event once.
A restart still lost the verdict: see [rollouts-2](rollouts-2-restart-loses-trial-verdict.md).

**Cost.** After an unconfirmed restore, a starting coordinator delays events until its first probes end, at most 2 s.

**Test.** `TestRestorePostsToTheWebhookOnlyOnceItIsAccepted` delivers a queued event through a real `Fence`, before and after its verdict. It fails
if delivery reads only the stored flag, and if the fence ignores the pending verdict or that of a trial.
