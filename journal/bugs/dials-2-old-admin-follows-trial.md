# dials-2: an admin program of 7556186 revoked a key only in a trial restore

**Found by** a model that tested the fix of [verdicts-1](verdicts-1-old-gateway-follows-unrecognized-trial.md). The command succeeded, and the live gateway still accepted the key.

**Cause.** That fix exempted every admin.

**Fix.** It exempts none of an earlier release. The operator of an unconfirmed restore has the current program, which wrote it. There was no failed attempt.

**Cost.** Old admin programs wait until a real, unconfirmed restore has had its fleet.

**Test.** `TestUnconfirmedRestoreWithoutNodesIsHiddenFromEarlierRouters`.
