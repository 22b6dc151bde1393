# raft-10: a follower with a hung disk accumulated responses

**Found by** a model that tested the product. The heap of an idle coordinator grew by 2.8 GiB an hour.

**Cause.** Each append's responses waited for the sync, and the limit counted only the bytes of entries.

**Fix.** While a follower's oldest write is 4 s old, it accepts only heartbeats. The leader sends the dropped entries again.

**Test.** `TestHungDiskAccumulatesNoResponses`.
