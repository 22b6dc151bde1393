# reselection-2: with spare targets, one paused node delayed each upload

**Found by** the model that found [reselection-1](reselection-1-spare-targets-prevent-replacements.md), in the same fleet. The median upload took 2.01 s instead of 0.35 s.

**Cause.** The quorum included the spare targets.

**Fix, cost and test.** Those of reselection-1.
