# s3-6: valid requests of some SDKs were refused

A model that tested the product found it. They were a list of attributes with spaces, a signed trailer with a line feed, long
non-ASCII tags, a copy source that begins with `?versionId=`, and a bulk deletion of a key with a control character.

**Cause.** versitygw's parsers.

**Fix.** The gateway parses tags, copy sources and bulk deletions itself, and normalizes the other two. GetObjectAttributes sends
an HTTP date.

I also accepted the key `.`, and undid that: three tests of versitygw's suite require its refusal, and a proxy that normalizes the
path would turn its deletion into DeleteBucket. The manual states the rule.

**Test.** `TestGateway/*/FormsOfOtherSDKsAreAccepted`.

**Cost.** None known.
