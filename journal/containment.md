# Containment

**Decision.** A challenge is replicated before it is sent, and stays pending until it passes or fails. A timeout fails it only after
the coordinators have tried too. [Audit verdicts](audit-verdicts.md) supersedes the rules for which timeouts count.

## Problem

Silence must not be a way out of a challenge, and must not cost an honest node anything that it cannot undo by answering.

## Durable challenges, compactly

A round of challenges is one log entry and one row (about 75 bytes per single challenge; the 80 of a stripe share one root). Its ID
is the log index, and a challenge's ID is that index and its position, so no IDs are stored. One more entry closes the round. A pass
rewrites only the node's counters row; debts and evidence are in a second row. Rounds are planned when a worker asks, so nothing
accumulates while workers are down.

The record is read after the round is committed. Garbage collection asks `AllowsGarbageCollection` after its snapshot, so either it sees
the open challenge or the challenge sees the deletion. The read ignores the lost flag: otherwise a node could void a challenge by
reporting the piece, and a crash between marking and closing would lose the failure.

Known gap: a round that is leased again after its worker died is read again, and is void if repair replaced the slot meanwhile. A node
cannot cause that.

## A deadline alone is too slow for a node that stalls selectively

With only the 24 h deadline, a node that stalls on exactly its missing pieces is suspended too late. So a debt also fails once it is
10 minutes old and 10 attempts went unanswered, each after the node had passed another challenge. Measured with the model described in
audit-scheduling.md:

| p99 until suspension | Deadline only | With the selective rule |
|---|---|---|
| 10% dropped | not within 6 h | 70 to 74 min |
| 1% dropped | 34 to 35 h | 10 to 11 h |

Counting passes in total was rejected: a node could pass many before its disk hangs. Escalation pauses at 16 debts, because a node at
the limit of 32 gets no new challenges and so could never be seen passing others.

A node that stalls on everything, or goes offline whenever it is challenged, cannot be told from an honest one with a hung disk or a
bad link. It is unpaid and unhealthy after 11.4 minutes (p99), which has the effects of a suspension, and the verdict waits for the
deadline. **That misses the 15-minute target as literally stated.** Calling the overdue state a suspension would meet it only by
suspending honest nodes too.

The first test on real processes disqualified a wiped, exiting node with exactly 3 failures, the minimum: repair had moved its pieces
before it owed more. Now a debt that reaches the deadline with no pass in between suspends by itself, and an exit request triggers
64 challenges.

## Faults that are not the node's

- A debt contains the node only after an attempt in a round in which another node passed, with the brake released. Otherwise a worker cut
  off from 90% of the nodes would stop all uploads. Each round with retries includes three other nodes for this purpose.
- One attempt adds at most twice the retry interval and timeout to a clock, so an hour without workers adds 90 s.
- A rejected order is owed and retried with a new one. Voiding it would let a cheater reject every order for a missing piece.
- The brake has two windows. The latest result of every node reacts within a coverage interval, in which escalation could already
  produce 11 failures. The last 128 results of unsuspected nodes react within a round, but that window empties once every node has a debt.
  Either engages it.
- Under the brake, a failure marks the slot lost but stays a debt. Not marking it was the first design; it would have hidden a real loss
  on over half of the nodes from repair. Counting it would let one faulty worker suspend the fleet.
- Only a proof of the share that failed clears a lost flag. Another share of the piece proves nothing about it.

## A route that only the workers lack

The brake and the silent-region rule need a majority. Workers that lost their route to any smaller set of honest nodes got them
disqualified after 48 h.

| Option | Judgement (by analysis) |
|---|---|
| Never fail for silence alone | A cheater refuses every connection and is never judged |
| Workers on independent networks must agree | Nothing verifies that independence, and a small cluster has one worker |
| The node gets its debts in the heartbeat reply and sends the proofs | Works through any inbound filter, so a node that serves nobody passes. It needs a new node protocol, and old nodes would fail |
| **The coordinators attempt the same get** | A heartbeat proves an IP route to some coordinator, so up to nine are asked. Nodes need no change. Chosen |

A proof to a coordinator stops the debt's clocks but does not close it. Closing it was the first design. Each such pass would count
as "passed another challenge" for the other debts, which would then expire, and be closed, just as they became overdue. A node that
admits only the coordinators' addresses, which it knows, would be paid half of the time for pieces that repair cannot read. With the
debt open it is unpaid and drained as before, and only the irreversible verdict is withheld. The cost is that an honest node behind
a broken route is also unpaid, so the first attempt is made when the debt becomes overdue, and a proof raises an alert.

The results are soft state of the control leader, and the log has no new command. A new leader asks again. Silence needs three
attempts, because one could coincide with a restart of the node and fail 32 debts at once. That delays a verdict for silence by
about 90 s, which the simulator does not model. At most 64 nodes are asked at a time.

On real processes, one worker without a route to three nodes: the honest one had no failure and recovered when the route returned.
A wiped one failed as `not_found`, a wiped and stalling one at the deadline, and both were disqualified.

## Scrub reports

A lost piece leaves the sample, so free reports would let a node declare the rest of what it dropped after its first failure. Reports
wait for issued challenges, are deferred while the node has a debt or a score, and are limited to 1% of its pieces a day. The cost: an
honest node that loses more than that is judged by the audits like any other.
