# A gateway with far fewer descriptors than nodes downloads slowly

**Found by** a model's calculation (K57): with 4,096 descriptors and 50,000 nodes, a download waits for over 20 handshakes.

**Open.** [The options](../gateway-connections.md) that would help are a new protocol or reads through other gateways. The systemd unit grants enough descriptors.

**Test.** `TestRepeatedReadsNeedNoHandshakesWithFewDescriptors` is expected to fail.
