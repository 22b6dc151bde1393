# dials-1: a cached route led a client of 7556186 to a trial restore

**Found by** a model that tested the fix of [verdicts-1](verdicts-1-old-gateway-follows-unrecognized-trial.md). The clients were idle while a coordinator
was removed and a trial started at its address. 11 of 24 `Head` calls then reported existing objects as absent.

**Cause.** The trial hid only its topology, and the old router adopts the incarnation of any reply.

**Fix.** The same rule refuses every other call of an earlier router, without the incarnation. There was no failed attempt.

**Cost.** That of verdicts-1 also applies to cached routes.

**Test.** `TestPossibleTrialRefusesTheCallsOfEarlierRouters`.
