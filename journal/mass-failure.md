# Health when most nodes fail

## Decision

Health and penalties need different evidence. An explicit answer lowers health at any scale, provided that some node serves the same
reader. If most nodes fail together they get the fact `PayProtected` with `Unserving`, and the operator decides about pay and verdicts.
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

## Open

- If no node serves even one share, only the challenged slots are marked lost. Nothing could be repaired then.
- If over 60% of the nodes time out or answer "busy", the readers are blamed.
- If audits resume after a restore without reconciliation, and over half of the listed pieces are gone, their challenges never pass.
  Honest nodes would then stay unserving, though paid, and uploads would be refused. No command voids those challenges. Not tested.
- A failing majority stays paid until the operator suspends it.

## The rules in detail

| The nodes | They are unserving | They recover |
|---|---|---|
| Fail challenges while the circuit breaker is open | After 11 failures that each stay pending for 3 retry intervals, if any node still passes | When those challenges pass |
| Answer reads with an error or wrong bytes | By their service score. A node's first refused piece challenge makes one due for 4 random nodes | Like any unserving node |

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
