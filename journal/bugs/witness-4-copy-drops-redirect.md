# witness-4: CopyObject drops the request's `x-amz-website-redirect-location`

A model that tested the product found it. With the default metadata directive, the copy answered 200 and stored no redirect.

**Cause.** The gateway took the request's content headers only with the directive `REPLACE`.

**Fix.** A copy to another key stores the request's redirect with either directive. A copy onto itself cannot change a single header, so it gets
`501 NotImplemented` without `REPLACE`.

**Cost.** That copy onto itself succeeded before, without its redirect.

**Test.** `TestReplacement/CopyNeverDropsItsRedirect` in `internal/gateway`.
