# lead: receipts under a node's previous key are accepted without a time limit

A model suspected it from the code, and another showed it in a test. After one `node rotate-key`, whoever had the leaked key could commit
pieces that the node had never received, also after the 24 hours.

**Cause.** Only the list of keys that a node receives had the limit. `VerifyReceipt` compared just the versions.

**Fix.** The fleet table has the time of the rotation, and the commits of uploads and repairs apply the same limit.

**Test.** `TestReceiptUnderThePreviousKeyExpiresWithThatKey`.

**Cost.** 8 bytes for each row of the fleet table.
