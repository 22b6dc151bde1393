# history-8: a node that refuses some reads delays `admin verify` by 7.5 s for each batch

The [history check](../history-check.md) found it. Beside one node that refused every read of more than one share, `admin verify` did not finish 2,000 segments
in 130 s, in both runs. With three other kinds of cheater it took 64 s. No result was wrong.

**Cause.** A failed batch is retried four times, with 7.5 s of delays, and the node's later batches get one attempt until one succeeds. This node served each
batch of small pieces, which restored the retries. Its batches are serial, so the delays added up.

**Fix.** After a batch has failed all attempts, the node's batches get one attempt for 30 s, whether or not some succeed. Retry delays then take at most a fifth of the time.
The same scenario took 72 s.

**Test.** `TestServedBatchDoesNotRestoreTheRetriesOfARefusingNode`.
