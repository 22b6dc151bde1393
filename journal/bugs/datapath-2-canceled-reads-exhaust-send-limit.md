# datapath-2: canceled reads use up a node's send limit

A model that tested the product found it. Requests of about 2 kB/s made three idle nodes unpaid.

**Cause.** A response was charged whole before it was sent, and a cancellation refunded nothing.

**Fix.** In [the limiter](node-2-send-limit-fails-audits.md), a response starts only once its bytes are granted, and a canceled one returns
them.

**Test.** `TestOtherReadersLeaveReportersTheirPartOfTheSendLimit`.

**Cost.** A response above the burst of one second waits for its bytes before it starts.
