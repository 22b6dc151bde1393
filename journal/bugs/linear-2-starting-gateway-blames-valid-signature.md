# linear-2: a gateway that starts with a wrong clock refuses valid signatures

**Found by** a model that tested the product. Requests got `403 RequestTimeTooSkewed` instead of 503 for 6 s.

**Cause.** The gateway takes its own clock for the cluster's until its first self-test.

**Fix.** Without a reading, the gateway looks up the request's key before it refuses a date. That reply has the cluster's time.

**Test.** `TestSignaturesAreValidByTheClockOfTheCoordinators`, the cases of a starting gateway.
