# raft-3: one hung disk blocked the snapshots to every coordinator

**Found by** a model that tested the product. The replacement of a coordinator with a frozen file system had half of its replicas after 210 s.

**Cause.** All receivers shared two permits. The receiver's timeout closed a pipe, which a handler that is blocked on the disk does not read.
And a leaving member was dropped only after it had deleted its replicas.

**Fix.** The permits are per receiver. The timeout ends the call without the handler, and the receiver refuses snapshots until that handler
returns. A member that is in no configuration is dropped after 15 s.

**Test.** `TestBlockedReceiverDelaysNoOtherSnapshot`, `TestSnapshotToHungDiskEnds` and `TestMemberWithHungDiskIsReplaced`.

**Cost.** A coordinator sends two snapshots at once to each receiver, instead of two in all.
