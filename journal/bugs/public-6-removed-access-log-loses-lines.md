# public-6: after the access log is removed, its lines are lost

**Found by** a model that tested the product. No new file appeared, and the metric of dropped lines stayed 0.

**Cause.** The gateway opens the path again only at a rotation.

**Open.** No fix has been tried. `TestRemovedAccessLogIsCreatedAgain` is expected to fail.
