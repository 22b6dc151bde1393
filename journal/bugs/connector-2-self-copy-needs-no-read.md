# connector-2: a copy onto itself needed no permission to read

A model that tested the product found it. The response showed the object's MD5 to a key with only `write` and `delete`.

**Cause.** A copy that only replaces the metadata is an update, which reads nothing.

**Fix.** The gateway reads the object's metadata first, which costs one more call. The Go client's `Update` still returns the ETag to a key that may write.

**Test.** `TestGateway/*/WriteOnlyKeyDestroysNothing`.
