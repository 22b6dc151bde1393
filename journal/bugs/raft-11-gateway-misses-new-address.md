# raft-11: a gateway never learned a coordinator's new address

**Found by** a model that tested the product. After `replace c c ADDRESS`, the gateway reported the former address as a bad link, and c stayed unfit.

**Cause.** A router polled the topology only after a failed call, and c led nothing.

**Fix.** The link reports request a poll when the last one is 2 s old. That costs each gateway and worker one call per coordinator in 2 s.

**Test.** `TestMemberListFollowsAMoveWithoutAnyCall`.
