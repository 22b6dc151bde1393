# dials-3: a viewer of 7556186 got no status from a real restore without its fleet

**Found by** a model that tested the fix of [verdicts-1](verdicts-1-old-gateway-follows-unrecognized-trial.md). A restore had reached no old coordinator, and no join
token was created since. Most nodes stopped, and every coordinator restarted. The old `admin status` then failed until the nodes returned.

**Cause.** That fix kept the fleet's return only in memory, so after a restart the cluster looked like a trial.

**Fix.** A coordinator records it in the file `FLEET`. Exempting viewers was rejected, because an exempt role follows a trial ([dials-2](dials-2-old-admin-follows-trial.md)).

**Cost.** One small file. A coordinator with a new disk hides from those programs until it has seen the fleet itself.

**Test.** `TestRestoreThatHasHadItsFleetStaysVisibleAfterARestart`.
