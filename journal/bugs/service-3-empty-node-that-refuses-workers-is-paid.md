# service-3: a node that refuses the workers and drops its pieces stays paid

A model that tested the product found it. Four nodes that no worker reached lost 200 of 201 objects, and stayed paid while their owner
downloaded the remaining one.

**Cause.** Any large read by a gateway verified such a node, so it got no challenge of a random piece.

**Partial fix.** Only a piece challenge that the node serves to a gateway verifies it.

**Test.** `TestOnlyAPieceChallengeVerifiesANodeThatNoWorkerReaches`.

**Cost.** A node that no worker reaches gets an extended challenge every 5 minutes, also while customers read from it.

**What remains.** The bug is open. With timers 5 times shorter, 70 reads named a lost piece in the 2 minutes after the loss, but 3 of 4 nodes
were still paid. By reading, a paid verdict ends only after the score reaches its limit and 14 more intervals fail.
`TestNodeThatNoWorkerReachesIsUnpaidAfterRefusedChallenges` shows that delay as an expected failure.
The challenge rate finds the loss of a small part of the pieces slowly. 7556186 also paid these nodes in one run, which is not explained.
