# Open: a leaked key's slow uploads block its revocation through the gateway

**Found by** a model that tested the fix of [followup-13](followup-13-leaked-key-blocks-its-revocation.md).

**Symptom.** While the key kept 3,500 slow uploads open, 10 of 10 calls of `revoke-key` got `SlowDown`. `nimbara key revoke` and `admin key revoke` do not pass the gateway.

**Cause.** `admitAccount` charges a revocation to the account's share of the gateway's connections and permits.

**Not attempted.** An exemption needs a bound of its own, or revocations could take the connections of other accounts. There is no test yet.
