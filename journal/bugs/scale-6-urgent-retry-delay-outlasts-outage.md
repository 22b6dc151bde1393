# scale-6: after a short outage of its holders, urgent repair waited almost as long again

**Found by** a model that tested the product. Two regions returned after 17.5 s, before they were offline, and urgent segments stayed deferred for another 15 s.

**Cause.** Each failure doubled the retry delay, and only a change of a node's facts shortened it.

**Fix.** Each shard retries one urgent segment at a time ahead of its delay. If that gains a piece, the delays of all urgent ones end. A short limit on
every delay was rejected, because segments that keep failing would then take the bandwidth of all others.

**Test.** `TestSuccessfulTrialEndsTheDelaysOfUrgentSegments` fails without the fix.

**Cost.** While urgent segments keep failing, the trials take [up to a tenth of the limit](urgency-2-trial-retries-take-the-limit.md).
