# customer-1: `retention -r` failed in an account with a rate limit

A model that tested the product found it. At 3 requests a second, it locked about 60 of 300 objects.

**Cause.** A first call that passed the limit only when repeated did not admit its operation. The commit then competed with all new operations, until its ticket expired.

**Fix.** Any call that passes admits the operation. `rm -r` also waits for the limit, which refused its last batch if that had one key.

**Test.** `TestRepeatedFirstCallAdmitsItsOperation`.
