# K57: renames are slow, and so is a gateway with few descriptors

**Found by** a model that listed the journal's limits.

**Open.** Each needs a new design, and no fix was attempted. [A rename](../s3-gateway.md#the-floor-of-a-rename) needs a copy that shares segments between shards, and
[such a gateway](../gateway-connections.md) needs reads through its peers.

**Test.** `TestGateway/SlowCopyKeepsItsConnectionAlive` has an expected failure for a copy that needs the nodes, and `TestRepeatedDownloadWithFewConnectionsNeedsFewHandshakes` is one.
