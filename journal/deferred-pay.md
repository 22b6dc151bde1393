# Timeouts defer pay instead of deciding it

## Problem

An unserving node lost its pay at once, so every timeout had to be attributed. Pay had exceptions for a congested reader, for a loaded node and for a node that
only the workers cannot reach. The last needed a second score, with its own challenges and checkpoint. Each exception still failed one way or the other: honest
nodes were unpaid ([fleet-7](bugs/fleet-7-congested-witnesses-make-honest-node-unpaid.md), [probes-2](bugs/probes-2-go-clients-make-slow-node-unpaid.md)), a node that
served no gateway [was paid](bugs/rechecks-1-one-congested-gateway-keeps-unserving-node-paid.md), and one whose owner kept it loaded was paid without limit.

## Decision

The ledger meters an unserving node's pay separately, and releases it when the node recovers. Whether it recovers is a stored fact, so no cause is inferred.
Releases share a limit of 24 hours, which the node's paid time renews at 1/30. A longer deferral is forfeited.

## Alternating does not pay

Without the shared limit, a node could serve for an hour a day and be paid for all of it. With it, the released time is at most 24 hours plus a thirtieth of the paid
time. A node may leave a tenth of its reads unserved without any verdict, so that is the better strategy already.

`TestAlternatingForAYearEarnsLittleMoreThanTheServedTime` runs the ledger with a daily cycle, and a property test checks the bound on random schedules.

| Part of each day without a verdict | 91.7% | 50% | 4.2% |
|---|---|---|---|
| Paid part of the year | 95.0% | 51.8% | 4.4% |

The minutes that detection takes are paid as before, and the doubling of the recovery time still limits how often a node can collect them.

A limit per ledger period was not built. It would depend on the length of the period, and could be used twice around a period's end.

## What could not be deleted

The first attempt also deleted the readers' reports of congestion, on the guess that they only protected pay. They also ended a verdict with the node's first served piece.
The table is for the 84 honest nodes of `TestStalledConnectionsOfCongestedReportersMakeNoNodeUnserving`, over 2 hours, with one seed.

| Variant | Verdicts | Unserving time of all nodes |
|---|---|---|
| Pay exception | 139 | 3.4 h |
| No report of congestion | 96 | 27.5 h |
| **The report only shortens the recovery** | 128 | 3.5 h |

A sixth of the fleet would have been under repair, through the same full links. So the report stays, and changes only health.

A mass failure still keeps its nodes paid. It is probably the cluster's fault, can outlast any limit, and its fact is needed for the fast recovery anyway.

## Cost

An honest node loses the pay of a deferral that lasts over a day, such as one behind a route that the operator leaves broken despite the alert. The operator can raise
`accounting.deferred_pay_limit` before it recovers, or add an adjustment.

Being offline or overdue is not deferred by itself, so the simulated pay of nodes that drop pieces is unchanged.
