# runbook-2: retired nodes could not be reinstated after a move of all coordinators

**Found by** a model that followed the runbooks.

**Cause.** `announce-addresses` omitted every node with a final fact. A disqualified node can be reinstated, but only while it is online.

**Fix.** It omits only exited nodes.

**Cost.** Disqualified nodes are called last. Each 256 of them that do not answer add 5 s, so the command may need a longer `--timeout`.

**Test.** `TestRetiredNodeFollowsAMove`, on separate processes.
