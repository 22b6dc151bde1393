# accounts-2: a resumed coordinator accepted revoked credentials

A model that tested the product found it. After a pause and a partition, a coordinator accepted a revoked key and certificate for
34 s.

**Cause.** Its state was dated by the time at which it processed a leader's message, which had waited in a socket buffer.

**Fix.** Each coordinator starts a quorum read through the leader once a second, and dates its state by the start of that read.
The age is the larger of the monotonic and the wall clock's, so a suspended machine counts too. Authorization needs an age below
35 s, and a heartbeat reply below 10 s. A revocation waits for the members that the control leader knows, not for those that a
router has cached.

**Rejected.** Echoing a follower's clock in gossip proves that the message is recent, but not that its sender still leads, and an
older leader echoes nothing.

**Test.** `TestPausedReplicaIsStaleUntilItsNextQuorumRead`. The suspended machine and the member list are argued from the code.

**Cost.** One small call per coordinator and second.
