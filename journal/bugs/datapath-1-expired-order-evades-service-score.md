# datapath-1: nodes that answer "expired order" stay healthy and paid

A model that tested the product found it. 14 nodes refused about 12,000 reads, no object was readable, and their scores stayed 0.

**Cause.** The gateway believed the node's status for every presigned order.

**Fix.** The status is excused only if the reader received the orders at least 55 minutes ago. They last an hour. A refusal also needs no
second witness, since it proves the route.

**Test.** `TestExpiryOfAnOrderThatWasJustReceivedIsARefusal`. On real processes, all 14 became unserving.

**Cost.** None.
