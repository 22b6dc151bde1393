# flaky-1: a put to a healthy node fails behind an uplink queue of 15 s

**Found by** a model that repeated the tests: `TestEveryWriteSucceedsOverASlowUplink/250000` failed 4 of 779 runs with
`TLS handshake: context deadline exceeded`.

**Cause.** The client's other puts filled the queue in the middle of one put. The node closed that connection after its stall
limit of 15 s. The pool's only retry dialed at once, through the same queue.

**Fix.** A large put whose retry has failed too, while the process's own uplink is saturated, is sent once more. It first lets
the waiting puts pass and the uplink drain (`internal/rpc/transfer/put_repetition.go`). A longer dial timeout cannot help,
because the node ends a handshake after 10 s. The node's limits are unchanged.

**Test.** `TestPutIsRepeatedAfterTheUplinkQueueHasDrained` delays one sender by 1 µs. It failed 5 of 5 runs without the fix.
With it, that test and the original one passed 150 of 150. The case was not run on separate processes.

**Cost.** On a saturated uplink, the put to a node that stops in the middle of it is reported as failed later: up to 40 s after
the last put that was then waiting has started. If other uploads keep the queue full for that long, the repetition can fail too,
and the piece goes to another node as before.
