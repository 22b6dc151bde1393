# What a timeout, a recheck and an exit mean

## Decision

`findCause` names the most likely reason for a timeout, and `decideAttempt` maps it to a named decision. Both are pure and have table
tests. A timeout counts only once a second worker has had it too. Evidence against a node must survive repair and exits.
The [sealed sample](sealed-sample.md) has since replaced the recheck and the exit audit of the table below.

## Problems and changes

| Problem | Change | Considered or tried |
|---|---|---|
| One worker without a route contained two regions, or opened the circuit breaker for all | Retries alternate between workers, and an unconfirmed timeout feeds neither containment nor the breaker. The comparison of witnesses then takes those regions from the worker | The comparison alone needs tens of seconds, in which nodes are already contained |
| Repair stored a wiped node's failed pieces back, and its recheck passed | The slot's generation shows whether the piece may have been stored again | A repair that is never committed leaves no trace, and one such piece takes 6 failures to 5. So over half must pass too |
| A wiped node exited after 3 failures | 16 challenges precede the exit, and a score above two failures needs a recheck at its end | The same 16 in the first round after the request. On real processes a node with about 120 pieces had exited by then, with no failure at all |
| Repair marks missing pieces lost, so audits never draw them. A node that dropped 15% of its pieces failed 5 audits and stayed in good standing | Each such piece becomes a pending challenge, once the shard has confirmed that it was listed. That node is then disqualified within 18 s | Counting the worker's report itself: a paused repair can read a piece that was deleted and collected |
| A node whose public address changed was disqualified by the deadline for online nodes | A contained node that passes nothing is dialed, and its heartbeats are ignored while that fails | Dialing every contained node: one coordinator without an outbound route would keep a node offline that the workers reach |
| Load could excuse a withheld piece for ever | It excuses a challenge only for `containment.overdue` | |

## The rate of challenges

Raising `audit.challenges_per_day` from 1,500 to 4,500 took the simulated p99 until suspension from 41 to 17 minutes at 10% loss, and
from 19 to 6.0 hours at 1%. It triples the audit entries' work in the control group. Traffic rose from 2.4 to 8.6 MB/s, which includes the
piece challenges of a fleet that nobody reads. The highest honest score in 20,000 node-years rose from 8.4 to 9.1.

A node that stalls on 10% takes 27 minutes, because `withheld` waits 10 minutes. Shortening that would fail honest nodes with a slow disk.

## Which timeouts count

| Explanation | The timeout counts |
|---|---|
| The worker reached no other node in the same round | At a later attempt that does |
| This worker's route to the node is broken | Once a second worker has timed out too. Retries alternate between workers |
| The node is loaded | Once the challenge has been pending for 10 minutes |
| The circuit breaker is open | Once it has closed |
