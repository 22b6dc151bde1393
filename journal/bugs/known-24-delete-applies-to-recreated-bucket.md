# known-24: a retried delete also applied to a recreated bucket

A model that tested the product found it. An applied delete got 503, and the retry of the SDK deleted the new object.

**Cause and fix.** See [history-1](history-1-refused-write-takes-effect.md). The delete gets its first result although its bucket
is gone. A delete that times out during a longer outage still gets 503, and repeating it is a new request, with or without a new
bucket.

**Test.** `TestDeniedRepetitionGetsTheFirstResult`.
