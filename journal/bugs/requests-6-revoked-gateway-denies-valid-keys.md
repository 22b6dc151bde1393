# requests-6: a revoked gateway answered `AccessDenied`

A model that tested the product found it. It could also stay ready.

**Cause.** The denial of its certificate has the error of a customer's denial, and a gateway without known peers stayed ready.

**Fix.** It answers 503 and is not ready. It recognizes the denial by its text, because older processes would not know a new
error.

**Test.** `TestGatewayReportsItsInvalidRoleCertificate`.
