# overload-4: a parallel purge of one key failed every other account's listings

A model that tested the product found it, with 1,500 concurrent DeleteObjects requests for the versions of one key.

**Cause.** A commit of 1,000 deletions cost one permit, for 1 s. The shard accepted 64 MiB of entries in order of arrival, and reads waited behind them.

**Fix.** A deletion or a completion costs permits by its rows. It also holds its rows in a budget of 16,384 for its shard, divided between accounts, until the entry
is applied, even if its caller has left.

**Test.** `TestDeletionsOfOneAccountWaitBeforeTheLog`.
