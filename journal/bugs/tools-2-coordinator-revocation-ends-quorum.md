# tools-2: a coordinator's revocation counted a stopped voter

**Found by** a model that tested the product. With one of three coordinators down, the revocation of another was accepted, and 0 of 20 objects were readable.

**Cause.** The check counted every voter that was not revoked.

**Fix.** It counts the voters that are current, as in [raft-2](raft-2-safe-to-stop-counts-cut-off-voter.md), and waits up to 10 s for them.
`add` and `replace` refuse a revoked name. A revoked member still counts as a dead one in a cold start; see
[history-6](history-6-known-running-majority-stalls.md).

**Test.** `TestCoordinatorsRevocationNeedsACurrentMajority`.

**Cost.** A stolen coordinator on which a quorum depends can be revoked only once another voter is back. By reading, a voter behind
one broken link also counts as absent.
