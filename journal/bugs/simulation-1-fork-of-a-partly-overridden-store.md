# simulation-1: the simulation could not check an override of a store between two histories

`TestGuaranteesHoldAcrossOverrides` failed in 1 of 400 fresh seeds with `apply entry 0: expected index 259`.

**Cause.** The checker was wrong. A replica had applied and flushed the version entry of an override, but not the configuration that follows it.
Its log was then rolled back, so it reported the old epoch. For the next override, the checker looked up its applied entries in the history of that epoch,
which never had the version entry.

**Fix.** A simulated store records the history whose entries it has applied. No check changed. `TestOverrideContinuesAStoreThatIsBetweenTwoHistories` scripts the scenario, and fails without the fix.
It showed the same mistake for a shard's permitted time and for the entries that a store holds. Both now come from the history that the store has applied.
