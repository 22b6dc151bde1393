# Health when most nodes fail

## Decision

Health and penalties need different evidence. An explicit answer lowers health at any scale, provided that some node serves the same
reader. A timeout does if the coordinators cannot read from those nodes either.
If most nodes fail together they get the fact `PayProtected` with `Unserving`, and the operator decides about pay and verdicts.
[Audits](../docs/audits.md#when-most-nodes-fail) has the rules.

## The problem

With 55 of 89 nodes wiped and running, status showed 3 of 200 segments injured after 2 minutes. `admin verify` found all injured and 8
lost. Four rules combined. The circuit breaker kept failures pending. A node with 32 pending challenges got no more, so no more slots
were marked lost. Refusals counted against the reader. And the open circuit breaker blocked `Unserving` too.

## Options

These rejections are reasoned, not measured.

| Option | Why not |
|---|---|
| Count only timeouts in the circuit breaker | Wrong metadata would disqualify the fleet |
| Keep challenging, and mark slots lost one by one | A node has 360,000 pieces, and gets one challenge a second |
| Add failed shares to the service score | A wiped node that serves new uploads keeps a good score |
| `Unserving` alone | Honest nodes would be unpaid for a fault of the cluster |

## What else makes most honest nodes refuse

| Cause | Protection |
|---|---|
| A restore lists deleted pieces | It pauses audits. Reads that fail meanwhile are discarded; they used to count when the pause ended |
| A reader has a wrong order key or clock, or rejects every proof | No node serves it, so the fault is the reader's |
| A reader corrupts a random part of its reads | Its baseline is tolerated, unless a node refuses 3 piece challenges in a row |
| One of several workers rejects proofs | A failure must outlast 3 retry intervals. This one is not tested |
| A wrong key for most nodes, but not all | Their pieces are unreadable, so health falls. They stay paid, and recover by themselves |

The first nodes of a failing majority look like a minority, since routine piece challenges are spread over 10 hours. In a test of the
old rules, one of 72 refusing nodes of 80 lost its pay for that reason. So a first refusal makes 4 random nodes due.

## Result

With 88 of 140 node processes wiped, all 150 segments were injured 11 s after audits resumed, and repair started. This is one run on a
shared machine, with local timers and a `service.interval` of 400 ms. The same test passes with 88 audit-only nodes.

## Load

A piece challenge that load had excused was repeated after an hour even if the load had ended. An excused real read led to none, while
the served ones postponed the routine challenge by 10 hours. Both now make a challenge due when the load ends. In process, a node that
answered "busy" during 2 minutes of load is unserving within 5 minutes of its end. Before, it was still healthy.

## Failovers

With a failover every minute no score reached its limit, which takes 140 s. Each failover also drew the time of the routine challenge
again. The leader now replicates the scores that have changed, for at most 2,000 nodes per interval. A node without failures changes
about once in 5 hours. The witnesses' samples are replicated too: otherwise each new leader would trust a broken route for a few
intervals, and the stored scores of honest nodes would add those up. In process, with a challenge interval of 5 minutes, the cheater is
unserving after 12 such failovers. Before, it was healthy.

## Timeouts

If over 60% of the nodes timed out, or none served anything, the readers were blamed and health stayed full. From 50% on, the open
circuit breaker had the same effect. That second rule is gone. For the first, each coordinator now makes **cross-checks**: piece challenges
at 8 of the nodes that such a witness fails on, every 5 s. If 30 of the last 32 fail, the witness's reads count. Served bytes postpone
the next ones, so they average at most 0.75 MB/s while a witness is really at fault.

| Option | Why not (reasoned) |
|---|---|
| Lower health whenever all witnesses fail | A cluster's only worker would stop uploads by losing its route |
| Coordinators score every node as a third role | 14,000 nodes need 14 reads each, where a sample needs 32 in all |
| The coordinators' attempts at pending challenges | They test shares, and 4 stalled nodes a second |

Our own overload does not confirm itself. A loaded node's timeout counts as a served cross-check, and unserving nodes get no puts and are read last.

| Finding | Change | Result |
|---|---|---|
| Simulated: with 25 of 32, a shared link that loses 75% of all reads caused 141 verdicts among 84 nodes | 30 of 32 | None in 2 hours |
| A node with 32 pending challenges gets no first attempts, so its score could not rise (reasoned) | Its retries count | Not measured alone |
| 20 served pieces from each of 14,000 nodes take the budget of 2 days (computed) | One piece per role ends the verdict, and is charged as a share | Simulated, 14,000 of 20,000: unserving within 11 min 50 s, healthy 14 min 30 s after the outage |
| Routine challenges delayed the last recoveries: on two other seeds 155 and 197 nodes took over 15 minutes | Half of each report's challenges go to such nodes | Under 8 minutes on 3 seeds |
| Simulated, 2,000 nodes: after an outage of our own link that still lost 25, 50 or 75% of reads, 545, 1,610 and 1,775 stayed unserving for 30 minutes | An isolated witness's served reads count for them | None after 8 minutes |
| At 5 to 15% loss, 2 to 5 honest nodes then lost their pay, since the other role's score was just below the limit | Recovery lowers both | None |
| Real processes: the nodes waited out the penalty of 200 s, and were healthy 90 s after the outage. 100 segments had 220 repairs | No penalty for a first verdict | 30 s and 102 repairs |

A second model found rows 4 to 6. The last row is one run each of 140 nodes with production audit timers, 98 of them with `--behavior stall`.
All 98 were unserving and paid after 256 and 271 s, with health 17 and 18, and no other node was affected.

## A model's review of the checkpoints

| Finding | Fix |
|---|---|
| With over 2,000 changed scores the checkpoint lags. A new leader then made recovered nodes unserving and unpaid, and `PayProtected` ones healthy | The facts decide |
| A challenge that a refusal had made due early was not replicated | It is |
| An unserving node recovers while no worker or gateway runs, and was then not tested for up to 10 hours | It is due at once |

`BenchmarkFullFleet` has 20,000 nodes. These are medians (worst) of 3 on a shared machine: 3.1 (4.0) ms to close an interval and 16 (22) ms
to compare the checkpoint, each every 10 s; 6.3 (7.8) ms for a report that names every node, every 5 s per witness; 15 (19) ms to load the
checkpoint. That is 0.2% of a core, plus 0.13% per witness, so nothing was optimized.

## Open

- Most nodes can serve the coordinators and time out for a witness. That cannot be told from the witness's broken route, and only raises its alert.
- Nodes that answer shares and stall larger reads are found at the rate at which they are read. Simulated, 2,000 such nodes took under
  5 minutes with 400 reads a second per witness, 20 to 40 minutes with 16, and about 12 hours with none.
- Repair rebuilds intact pieces, within its limit, between the end of an outage and the nodes' recovery.
- A failing majority stays paid until the operator suspends it.

## The rules in detail

| The nodes | They are unserving | They recover |
|---|---|---|
| Fail challenges while the circuit breaker is open | After 11 failures that each stay pending for 3 retry intervals, if any node still passes | When those challenges pass |
| Answer reads with an error or wrong bytes | By their service score. A node's first refused piece challenge makes one due for 4 random nodes | With one served piece per role, and after the penalty of a relapse |
| Time out or answer "busy" | By their service score, once cross-checks confirm the witness | The same |

Pay stops if the node fails 14 more intervals after most others have recovered, or if the operator suspends it. While `audit.paused` is
set, as after a restore, failed reads do not count and no node becomes unserving.

| Alert | Condition | Effect |
|---|---|---|
| The **circuit breaker** is open | Over half of the challenged nodes fail or cannot be reached | Deadlines, suspensions and disqualifications stop, but health still falls. Failed pieces are marked lost, but stay pending and count only if they fail again later. It closes by itself |
| A region is unreachable | Over half of its online nodes, of at least 20, are contained | Their challenges become overdue, but no timeout fails them. The limit of 30 days still applies |
| Nodes answer a coordinator but not the workers | See Attempts by the coordinators | They are unpaid, and do not fail |
| A witness is faulty | See Comparing witnesses | Its reads count against no node |
| No worker asks for audits | None has for 34 s | No deadline advances |
| Mass verdict | At least 5 nodes, and 1% of all, were suspended or disqualified within an hour | None |
| Many nodes are unserving | At least 5 nodes, and 1% of all | None |
| Coverage is low | Over 5% of the online nodes with pieces have passed no challenge for 10 minutes, and are not contained | None |
