# A leaked key's slow uploads blocked its revocation through the gateway

**Found by** a model that tested the fix of [followup-13](followup-13-leaked-key-blocks-its-revocation.md).

**Symptom.** While the key kept 3,500 slow uploads open, 10 of 10 calls of `revoke-key` got `SlowDown`.

**Cause.** `admitAccount` charged a revocation to the account's share of the gateway's connections and permits. The listing of keys had the same
path, and shared one rate limit with the leaked key.

**Fix.** Outside that share, each key may run one revocation of another key, one of itself and one listing. Further calls use the share. A reserve for
the account was rejected, because the leaked key could fill that too. Beyond the account's rate of listings, each key has a small one of its own.

**Limits.** A client that occupies all connections of a gateway needs no key, and still blocks every call. A thief with `manage-keys`, or one who overloads
the coordinators or leaves large responses unread, can still get the listing refused. The revocation needs only the leaked key's ID.

**Tests.** `TestGateway/StalledUploadsBlockNoRevocation`, `TestEachKeyReservesOneCallOfEachKind` and `TestLeakedKeyCannotBlockTheListingOfKeys`.
