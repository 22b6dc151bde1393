# known-51: a presigned CRC32 of an empty body is ignored

A model that listed the journal's limits recorded it. A URL that the JavaScript SDK has presigned for an empty body accepts any body.

**Cause.** By default that SDK signs the CRC32 of the body that it was given, beside `x-amz-sdk-checksum-algorithm`. It is usually given
none, and the gateway therefore removes that value.

**Inherent.** The URL for an unknown body and that for an empty one are the same: version 3.1203.0 of the SDK returns equal URLs,
including the signature, for no `Body` and for `Body: ""`. Enforcing the checksum would refuse every upload to a default URL of that SDK.
Every other checksum is enforced, and so is this one without the algorithm parameter. With `ContentLength: 0` or an empty `Buffer`, the SDK
signs the length.

**The excluded tests of versitygw's suite.** I ran those that need no refused feature, and compared the first failure of each with the manual.
None contradicts it. They expect a file system's keys, an unrequested checksum, another owner ID, marker or error code, a condition that
is refused, no checksum for a part, or another treatment of a completion's checksums.

**Test.** `TestGateway/*/PresignedParametersActAsHeaders`. The remainder is [documented behaviour](../../docs/s3.md), checked by
`TestGateway/*/PresignedDefaultChecksumIsIgnored`.
