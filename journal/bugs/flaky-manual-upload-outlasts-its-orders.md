# A test's sequential puts outlasted their orders

**Found by** a model that ran the end-to-end tests at a load of about ten processes for each core. In one of two runs, a put of
`TestCollectionBetweenSamplingAndVerdictCostsNoReputation` had an expired order.

**Cause.** `storePieces` sent 40 puts in turn, each with its own sync, under an `upload.commit_timeout` of 15 s. The node's refusal was right.

**Fix.** It sends them concurrently, as a client does. The timeout and the checks are unchanged, and the product has no cost.
