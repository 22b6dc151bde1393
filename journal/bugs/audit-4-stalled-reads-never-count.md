# audit-4: nodes that stall every download stay healthy and paid

A model that tested the product found it. After 3,778 downloads, 36 stalling nodes of 70 had a service score of 0.

**Cause.** Another holder replaces a stalled call within milliseconds, and a canceled call was not counted. A canceled dial was not either.

**Fix.** A replaced call is *observed*: it continues, without a waiting reader, until the deadline of a piece challenge of its size. The
node cannot tell it from a needed call. After a served observation, one replaced call in 8 is observed. A canceled dial counts if it then
fails. Rejected by reasoning: a piece challenge after each replaced call, or a repetition of the read, since a node can recognize both.

**Test.** `TestReplacedReadIsRecordedWithoutDelayingItsDownload`, which includes an honest node at 0.5 Mbit/s. On real processes with
default timers, all 36 were unserving within 220 s.

**Cost.** A gateway or worker has up to 64 observations, with at most 16 MiB of responses. Their bytes are not canceled. The reply to a
service report has two new fields.

## Every way in which a read goes uncounted

| Excuse | Bound |
|---|---|
| The call was replaced | A sample is observed |
| The order has expired | [The reader's own clock must agree](datapath-1-expired-order-evades-service-score.md) |
| It is a retry | Its first attempt was counted |
| The holder is offline or the slot is lost | The piece is not healthy |
| The reader could not send it | Challenges precede the reader's other calls to that node |
| The node is loaded, or its small reads outweigh it | [An extended challenge follows](known-3-busy-nodes-stay-healthy.md) |
| The node is offline when the report arrives | The challenge stays due, and an extended one counts regardless |
| Most nodes, or most of a region, fail the witness | Cross-checks, and an alert |
| Only one of several witnesses times out | [Another gets the next challenge](audit-3-one-restart-makes-second-witness.md) |
| Audits are paused | An alert |
