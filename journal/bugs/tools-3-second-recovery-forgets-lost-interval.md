# tools-3: a second recovery made the pieces of nodes that rejoined later unadoptable

**Found by** a model that tested the operator's tools. 20 nodes were waiting for a new token after a restore when an override followed. They then
rejoined and offered nothing, and all 10 objects stayed unreadable.

**Cause.** Nodes list the pieces since the start of the lost history. A new incarnation kept the earlier start only while a known node was unlisted.

**Fix.** From feature version 3 it always keeps the earliest start. That also covers reinstated nodes, and adoptions that the second recovery
lost. Expired tokens have their own time, which carries over only within the 7 days of the earlier recovery.

**Cost.** Longer listings after a second recovery, at 26 bytes for each piece, of which the same run reads a share of up to 4 KiB.

**Test.** `TestLaterRecoveryStillAdoptsThePiecesOfAnEarlierOne`.
