# K21: a copy that failed after status 200 had a complete response

**Found by** a model that listed the journal's limits. A client that reads the body without parsing it, such as `curl --fail`, saw a success.

**Cause.** Only [the document](../copy-errors.md) showed the error.

**Fix.** After the error document, the gateway closes the connection instead of sending the last chunk. The AWS SDKs parse the document and would lose its code, so their
responses still end normally.

**Open** for a client that reads only the status. A copy that outlasts the client's read timeout must send bytes before its result is known, and the status is the first of them.
Without that, no such copy would ever succeed, because the timeout cancels it. `TestFailedSlowCopyHasAnErrorStatus` is expected to fail.

**Test.** `TestLateErrorFailsAClientThatDoesNotParseTheBody`.

**Cost.** Other clients may report a broken connection instead of the error's code.
