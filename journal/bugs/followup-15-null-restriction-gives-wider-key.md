# `create-key` took a null restriction for an omitted one

**Found by** a model that tested the product.

**Symptom.** `"prefix": null`, `"buckets": null` or `"expires": null` gave a key without that restriction. So did a repeated name in another case.

**Cause.** encoding/json ignores null, and keeps the last of several names that match in any case.

**Fix.** Every JSON call of the gateway refuses null and a repeated name. An empty `grace` is refused too.

**Test.** `TestGateway/*/CustomerManagesKeys`.
