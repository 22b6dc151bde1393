# suite-2: reads did not report the encryption

A model that tested the product found it. GET, HEAD, parts and completions lacked `x-amz-server-side-encryption`.

**Cause and fix.** The header was only echoed. Every successful response for an object, except that of a delete, has it.

**Test.** `TestGateway/*/FormsOfOtherSDKsAreAccepted`.
