# One account's overload refused the new connections of every other account

**Symptom.** One account offered 7,000 listings or 12,000 HEADs a second to a gateway on 4 shared cores. Of a second account's requests on new
connections, 88% and 71% got `SlowDown` or a reset, and up to 5% of those of a client with a connection pool. The listing benchmark did not show it, because its second
account has a gateway of its own.

**Cause.** An account's share counted only the connections with a request in progress. An overloaded client opens a connection for each waiting request and
then keeps it, also one that it never used. Those filled the last quarter of the 4,096.

**Fix.** A full gateway gives a new connection the slot of the oldest idle connection of the account with the most. Connections without a request count as
one account. In one run of the same two loads, none of the second account's 2,456 requests failed, of which 374 were on new connections.

Two options were rejected by analysis. Charging idle connections to the share misses the unused ones, which have no account. Evicting the oldest of all would
close the small pools of other accounts first.

**Test.** `IdleConnectionsBlockNoAccount` in `internal/gateway`.
