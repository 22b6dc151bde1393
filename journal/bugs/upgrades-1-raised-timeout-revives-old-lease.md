# upgrades-1: a raised `node.offline_timeout` revived the lease of a superseded quorum

**Found by** a model testing the product. After the unlock of a restore, the cut-off coordinators set the timeout to 10 minutes, answered a stale read, and acknowledged two writes that were lost.

**Cause.** The lease lasted for the current setting from the last contact, and the unlock cannot know the settings of the lost history.

**Fix.** A lease lasts at most 30 s, and the unlock waits at least that long. Nodes send a heartbeat every 6 s under any longer timeout.
Counting a raise only once the nodes have saved it was rejected: it needs a field in the nodes' requests, and leaves those of v0.4.0 out.

**Cost.** A longer timeout no longer keeps customers served while most nodes are away. Under a shorter one, the unlock still takes 30 s.

**Test.** `TestNoOfflineTimeoutExtendsTheLeaseBeyondTheWaitOfAnUnlock`.
