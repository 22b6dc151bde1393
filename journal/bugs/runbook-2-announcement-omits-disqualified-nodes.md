# runbook-2: retired nodes could not be reinstated after a move of all coordinators

**Found by** a model that followed the runbooks.

**Cause.** `announce-addresses` omitted every node with a final fact. A disqualified node can be reinstated, but only while it is online.

**Fix.** It omits only exited nodes.

**Cost.** The command also waits for the addresses of disqualified nodes, 256 at a time.

**Test.** `TestRetiredNodeFollowsAMove`, on separate processes.
