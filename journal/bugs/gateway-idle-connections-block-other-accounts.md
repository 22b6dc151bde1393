# One account's overload refused the new connections of every other account

**Symptom.** One account offered 7,000 listings or 12,000 HEADs a second to a gateway on 4 shared cores. Of a second account's requests on new
connections, 88% and 71% got `SlowDown` or a reset, and up to 3% of those of a client with a connection pool. The listing benchmark did not show it, because its second
account has a gateway of its own.

**Cause.** An account's share counted only the connections with a request in progress. An overloaded client opens a connection for each waiting request and
then keeps it, also one that it never used. Those filled the last quarter of the 4,096.

**Fix.** A full gateway gives a new connection the slot of the oldest idle connection of the owner with the most. The owner is the account, or before the
first authenticated request the source address.

| Unused connections belong to | Overloads of listings, HEADs or PUTs | The second account's failed requests |
|---|---|---|
| One common owner | 5 | 2 of 6,329, both PUTs that got a reset |
| **Their address** | 5, with the second account on other addresses | 0 of 6,487 |

A client that shares its address with the overloading one is in the first row: its unused connection can be evicted while its request arrives.

Two options were rejected by analysis. Charging idle connections to the share misses the unused ones, which have no account. Evicting the oldest of all would
close the small pools of other accounts first.

**Test.** `IdleConnectionsBlockNoAccount` in `internal/gateway`. Its subtest `SharedAddress` is the expected failure of the first row.
