# scale-1: reconcile failed if the nodes outnumbered its descriptors

**Found by** a model testing the product.

**Effect.** With 84 descriptors for 84 nodes it failed with "too many open files". With 20,020 nodes it printed nothing for 9 minutes.

**Cause.** It called up to 8,192 nodes at once, whatever the size of its pool.

**Fix, in part.** `reconcile` and `verify` call at most a third of the pool's connections at once, and print their progress every 10 s. The same run now succeeds in 9 s.

**Still open.** That run opened 21,000 connections, because each shard passes over all nodes. Neither command resumes, and no run with 90 million segments was timed.

**Test.** `TestNodesMayOutnumberTheConnections`.
