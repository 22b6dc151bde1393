# s3-6: valid requests of some SDKs were refused

A model that tested the product found it. They were a list of attributes with spaces, a signed trailer with a line feed, long
non-ASCII tags, a copy source that begins with `?versionId=`, and a bulk deletion of a key with a control character.

**Cause.** versitygw's parsers.

**Fix.** The gateway parses tags, copy sources and bulk deletions itself, and normalizes the other two. GetObjectAttributes sends
an HTTP date.

A key that is the bucket as a path, such as `.`, `./` or `a/..`, is accepted too. A first attempt was undone because a proxy that
normalizes the path might turn its deletion into DeleteBucket. But the signature covers the path, so the gateway refuses that request.

**Test.** In `TestGateway/*`: `FormsOfOtherSDKsAreAccepted` and `DotIsAValidKey`.

**Cost.** Three tests of versitygw's suite require the refusal of `.`, and are excluded. `InvalidKeysAndSourcesAreRefused` replaces them.
Like them, it compares each code and message. It also requires that the refused requests store nothing.
