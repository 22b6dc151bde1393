# override-4: a replica continued the store of a superseded history with the log of the current one

**Found by** the replication simulation, at 1 of 5,000 fresh seeds with overrides (1003226).

**How it showed.** Only a coordinator's store was rolled back, to a copy from a history that an override had discarded. Both histories had an entry
with the same term and index. The replica applied the current log to the old rows, and its rows then differed from those of the others. On separate processes,
up to 70 acknowledged objects returned 404 in 1 of 4 runs. With the fix, the replicas were replaced in 3 of 3.

**Cause.** A start compared the store with the log by term and index. Those identify an entry only within one epoch.

**Fix.** The log's header records the epoch at its base. A start discards a log whose epoch at the store's index is not the store's, as it does any
other log that does not fit. The replica is then recognised as superseded, and replaced.

**Rejected.** Comparing the store's epoch with the log's latest one. A store that was flushed just before an override is also behind, and discarding its log
would lose acknowledged entries.

**Cost.** One optional field in the log's header, which earlier releases ignore. A header that they wrote is assumed to fit the store.

**Test.** `TestStoreOfASupersededHistoryIsNotContinuedByTheLog` scripts the scenario, and fails without the fix. It first replayed the seed, which stopped reaching the bug at 4af948b6.
