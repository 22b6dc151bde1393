# gateway-expiry: no log named the expiry of a gateway's role certificate

A model that tested the product found it. After a reconnection the gateway answered 503.

**Cause and fix.** A coordinator closes such a connection without a reason. The self-test, whose problem is logged, names the
expiry when it reaches no leader.

**Test.** `TestGatewayReportsItsInvalidRoleCertificate`.
