# raft-5: replaced coordinators led shards without the control state

**Found by** a model that tested the product. When all three coordinators were replaced together, up to 29 of 40 keys were unreadable for up to 56 s.

**Cause.** The control group removed a leaving member at once, and a shard's leader needs that state to authorize requests.

**Fix.** A leaving member stays a learner of the control group while it is in any shard's configuration. It receives the control log for longer.

**Test.** `TestReplacedMembersServeUntilTheirShardsHaveMoved`.
