# gateway-listings: at a low rate limit, listings kept out the account's new transfers

A model that tested the product found it. At `--rate 1` with 128 shards, 88 of 1,178 listings succeeded, and 0 of 282 GETs and PUTs.

**Cause.** That of [record-3](record-3-bulk-deletes-starve-admitted-transfers.md), for first calls: a listing's calls took each token
before the 128 of another request had accumulated.

**Fix.** Every first call passes at the balance that a listing's call needs, and is charged in full.

**Test.** `TestNewTransferNeedsOnlyTheBalanceOfAListingCall`. On separate processes, 79 of 902 listings and 5 of 272 transfers
succeeded. That load is far above the limit, and a listing still succeeds more often, because any coordinator can admit it.

**Cost.** At a rate below the number of shards, a burst can have one more request.
