# limits-2 and limits-4: an operator's command waits behind the handshakes of a reconnecting fleet

**Found by** a model that tested the product. While 18,000 nodes reconnected to three coordinators with one core each, `admin account create` took up to 17.7 s.

**Cause.** All TLS handshakes waited in one queue, with up to 8,192 others. So did those of a peer coordinator, a gateway, a worker and a backup.
Connections that the limit on handshakes had closed stayed in it, and were still computed: 10,254 waited at a limit of 2,500.

**Fix.** A client with a role certificate offers an extra ALPN protocol, which the coordinator reads before any key exchange. Those handshakes have their own
permits. The claim is not authenticated: a client that abuses it can only restore the single queue. The longest command took 1.6 s, in one run. A closed connection now skips its computation.

**Limit.** Programs of earlier releases do not make the claim.

**Tests.** `TestClusterProcessConnectsWhilePublicHandshakesWait` and `TestClosedHandshakeIsNotExecuted`.
