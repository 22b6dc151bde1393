# s3-6: valid requests of some SDKs were refused

A model that tested the product found it. They were a list of attributes with spaces, a signed trailer with a line feed, long
non-ASCII tags, a copy source that begins with `?versionId=`, and a bulk deletion of a key with a control character.

**Cause.** versitygw's parsers.

**Fix.** The gateway parses tags, copy sources and bulk deletions itself, and normalizes the other two. GetObjectAttributes sends
an HTTP date.

**Open.** A key that names the bucket as a path, such as `.`, `./` or `a/..`, is refused, although the manual does not exclude it.
I accepted `.`, and undid that: three tests of versitygw's suite require its refusal, and a proxy that normalizes the
path would turn its deletion into DeleteBucket.

**Test.** `TestGateway/*/FormsOfOtherSDKsAreAccepted`. Expected failure: `TestGateway/*/DotIsAValidKey`.

**Cost.** None known.
