# points-4: a second restore ended a suspension

**Found by** a model that tested the fix of followup-5.

**Effect.** An account that the first restore's history lacked was active again.

**Cause.** Only the newest later state was asked.

**Fix.** The newest one that has the account decides.

**Test.** `TestNewestLaterStateWithAnAccountDecidesItsSuspension`.
