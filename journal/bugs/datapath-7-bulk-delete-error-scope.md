# datapath-7: DeleteObjects reported errors at the wrong scope

A model that tested the product found it. One long ETag failed the other keys of its shard, and a revoked key got status 200.

**Cause.** Only the coordinator checked the ETag's size, and every failure became a result of a key.

**Fix.** The client checks each condition. If all keys fail for reasons that concern no key, that is the status of the response.

**Test.** `TestGateway/*/BatchDeleteErrorsHaveTheirScope`.
