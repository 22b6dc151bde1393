# A canceled ticket request counted as an answer of its shard

**Found by** a model that read the code. It was not reproduced on separate processes.

**Cause.** The Go client repeats a ticket request that has timed out while its shard answers others. A repetition that its caller canceled while it waited for a call permit counted as such an answer, so
other uploads to an unavailable shard kept their memory for up to two more timeouts.

**Fix.** A cancellation is no answer.

**Test.** `TestCanceledTicketRequestIsNoAnswerOfItsShard`.
