# node-2: small downloads make honest nodes with a send limit fail audits

A model that tested the product found it. Four download loops got 18 nodes unpaid, and one suspended.

**Cause.** Responses of up to 16 KiB shared one budget in the order of arrival, and also delayed all larger ones.

**Fix.** The limit is a token bucket with four weighted queues: reported or unreported, and small or large. A witness with no small response
in the queue is always admitted. A first version granted a share in two parts, which delayed an audit by 16 ms more than its test allows.

**Test.** `TestOtherReadersLeaveReportersTheirPartOfTheSendLimit`. On real processes, none of the 18 was contained.

**Cost.** Under a send limit, Go clients get a fifth of it while gateways and workers demand all of it.

## The first challenge on a slow link

`TestUnreportedReadersLeaveTheMinimumRateToAReporter` failed in 17 of 597 runs. Unreported transfers used the reserved permits too, and a
transfer in progress cannot yield, so a witness's first range took 6.8 s of its 7 s. They no longer get those permits. In 100 runs, the
smallest margin was 2.5 s. Throttling them from the start also passed, but would leave Go clients a quarter of every link.

## Old node programs

Go clients report nothing, so only the node knows their load, and only its program can limit them. Older programs stay affected until they are
upgraded. `TestNodeThatIgnoresTheUnreportedMarkLeavesTheMinimumRateToAReporter` is the expected failure. It models a node of a299222 with today's
server and unmarked readers, and runs no old program.
