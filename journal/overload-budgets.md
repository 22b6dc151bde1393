# Budgets for probes, duplicates and reviews

**Decision.** A process has at most 8 probe dials in progress, and more only while they promptly replace dead connections. It duplicates at most a tenth of its
calls when most calls of a transfer are unanswered, and reviews old transfers less often as its pending calls grow.

## Problem

[On one machine](storm-on-one-machine.md), repair saturated the nodes, and their connections stalled for over 2 s. Each stall caused a probe dial, a second dial for the
replacement and a repetition of the calls. A handshake costs a node as much as six gets, so the overload outlasted the repair, with a p99 above 21 s and hundreds
of honest nodes offline. Without probes it did not, but a probe is what replaces a connection that a NAT router has forgotten.

## Probes

A probe should tell a dead connection from a slow node. Only the chosen option was built.

| Option | Verdict |
|---|---|
| A fixed rate, such as 5 a second | A gateway whose own router forgets 15,000 connections would replace few before their calls time out |
| Probe only while TCP retransmits | Exact on a direct path, but blind behind a node's TCP proxy, and not portable |
| A cheap request on the stalled connection | Its answer would count as progress, and hide a node that ignores the real calls |
| **A limit on the probes in progress** | Needs no estimate. Slow nodes, or a slow process, hold each permit for seconds, which allows 2 to 4 dials a second. Healthy nodes return it in two round trips |

The limit rises by one for each probe that replaces its connection within a second, up to 256, and any other result halves it. Stalls with a waiting caller go
first, and then the newest, so a dead region's 3,000 connections delay a later probe by at most one dial timeout.

| In virtual time, 80 nodes | Without the limit | With it |
|---|---|---|
| Dials in 6 s while every node takes 3 s to accept | 160 | 24 |
| A read after all connections were dropped | not measured | 2.7 s, against 2.6 s for one connection |
| A read on one dropped connection, while 79 nodes are cut off | not measured | 6.6 s |

## Duplicates

A stalled call was always duplicated. If most calls of its transfer have been served, that stays so: its node is an outlier, the load moves to faster nodes, and such
calls cannot outnumber the served ones. Otherwise every node may be overloaded, and a read would ask all 80 holders in turn. Those duplicates now cost a credit that
first attempts earn at 10%. With every response delayed by 1.9 s, 100 reads made 3,838 gets instead of 4,717, where 2,900 suffice. Most of the rest is the initial
credit, which lets a cold client read past 51 dead holders.

## Reviews

Reviews took a quarter of an overloaded gateway. Their interval now rises to 50 µs for each pending call and core. The first version applied that to new transfers too,
so 50 concurrent reads on one core took 300 ms to replace frozen holders instead of under 240. The interval is now at most half of a transfer's age. Its gain was not
measured by itself.

## Result

The command of [the collapse](storm-on-one-machine.md#the-runs), once, with shared processes on 5 cores of a loaded machine. The three budgets were not run separately,
but the third row shows that the probes account for the gain.

| Programs | Worst p99 | None below 41; below 52 | Honest nodes contained; offline |
|---|---|---|---|
| ad2f78fe | 21 s | 49 s; 70 s | 543; 545 |
| ac5ab311, with the budgets | 3.7 s | 16 s; 25 s | 0; 0 |
| ad2f78fe without probes | 5.4 s | 24 s; 26 s | 0; 0 |

The remaining 3.7 s is repair itself saturating the nodes, which these budgets do not address.

## Repair during one account's overload

Three coordinators, a gateway and a worker had 2 processors each, beside 140 nodes on a machine with a load of 100 to 240. One account repeated a request on 4,000 connections, of which the gateway refused a part.
The table has repaired segments of 8 KiB a second, from single windows of 2.5 to 13 s.

| Overload | Injured segments | Background repair |
|---|---|---|
| None | 3,490, 5,747, 5,991 | 508, 511 |
| GETs | 4,088 | 489 |
| Listings | 228 in the first 3.5 s of one repair; 6,100 over 13 s of another | 509 |
| Batch deletions | 3,517 | The queue ended within the window |

So repair kept over half of its rate, except in one short window that did not repeat. With one gateway, the coordinators may not have been saturated.
