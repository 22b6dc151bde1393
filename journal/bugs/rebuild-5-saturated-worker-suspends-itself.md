# rebuild-5: the only worker filled its link, suspended itself and discarded its jobs

**Found by** a model that tested the product. Behind a queue of 2 s, it logged "it reaches no storage node" while it received pieces at the link's rate.

**Cause.** Its own reads delayed every probe beyond the timeout, and only a stored piece showed that the nodes answer.

**Fix.** A round without an answer does not count if the worker has received 375 kB from nodes meanwhile. Any other round counts, so a worker
that reaches few nodes still yields to its peers.

**Test.** `TestProbesThatTimeOutBehindReceivedPiecesSuspendNoWorker` fails without the fix.
