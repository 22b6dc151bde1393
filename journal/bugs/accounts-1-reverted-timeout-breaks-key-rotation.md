# accounts-1: an order key rotation stopped all transfers after a reverted timeout

A model that tested the product found it. After `node.offline_timeout` was raised to an hour and restored, a rotation activated a
key that no node had.

**Cause.** Nodes slept for a fifth of the raised timeout, and activation depended only on time.

**Fix.** The interval in a heartbeat reply is at most 6 s, which also bounds older nodes, and a heartbeat call lasts at most 20 s.
The leader activates a key only when every online node has had a heartbeat in the second half of the distribution. That also
covers a rotation during mass silence. Reporting key versions in heartbeats would be exact, but older nodes cannot do it.

**Tests.** `TestLongOfflineTimeoutDoesNotDelayHeartbeats`, `TestOrderKeyIsActivatedOnlyOnceTheNodesHaveIt`.

**Cost.** A higher timeout does not lower the heartbeat load. During mass silence a stolen key stays valid until the nodes return.
