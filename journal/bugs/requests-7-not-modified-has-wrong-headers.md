# requests-7: a 304 had the wrong headers

A model that tested the product found it. It had the type `application/xml` and no `Cache-Control`.

**Cause and fix.** versitygw sends it as an error. The gateway removes the type, and adds the object's `Cache-Control` and
`Expires`.

**Test.** `TestGateway/*/ResponseHeadersAreValidForCaches`.
