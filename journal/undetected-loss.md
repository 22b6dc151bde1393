# The seconds before a loss is detected

**Decision.** The transfers of a process share their evidence. A node is *suspected* from an overdue call until its next answer, and a region after three such calls during which
none of its nodes answered. Reads rank suspected nodes last, uploads replace their puts at once, and a gateway's new segments avoid suspected regions. The quorum stays 60.

## Problem

The coordinators mark a node offline after 30 s. With 30% of the nodes frozen, an upload got about 56 receipts, waited for the stall timeout of at least 250 ms, and only then asked
for other nodes. Every upload did so again. Most replacements then went to the dead region, because it had the fewest holders. Killed nodes never had this problem: their
connections fail at once.

## Options

| Option | Verdict |
|---|---|
| Commit with 52 receipts, and add the rest afterwards | Rejected. It weakens each acknowledged segment just when nodes are failing, and a tenth of the uploads would still wait |
| Always send spare puts | Rejected. A spare must name its piece before anyone knows which will fail, so few are useful, and all cost the nodes |
| Send the suspected nodes with each request for a ticket | Not built. They can be thousands, and a client could choose its targets |
| Skip the puts to suspected nodes | Not built. They are the cheapest test of a recovery, and a false suspicion would cost a node its share |
| **Send all 80, and replace the late ones early** | Chosen. The first receipt of a piece counts. A large put waits unsent behind an unanswered call, so it holds no permit |

## The rules

- A call is *overdue* once most of its transfer has been served, and its connection has been idle for 1.25 round trips plus 4 times the usual delay beyond that, or for twice its usual
  duration if that is less.
- An upload asks for other nodes once 11 of its puts are late or lost. Replacing nodes that were suspected for under 250 ms is charged to the [budgets](overload-budgets.md).
- It ignores suspicion if that covers most of its targets, because its own link is then the likelier cause.
- Without spare nodes, it commits below its quorum as before, but at once if each missing node has been suspected for the whole 2 s and its connection is stalled.
- A coordinator avoids regions only for a gateway, under the usual placement rules, and only if more than 60 targets remain.

## Measurements

`storm --nodes 140 --segments 2000 --health 70-80 --loss 0.3 --uploads 30 --downloads 60 --calm 10s`, one run a cell unless stated, on 5 cores of a loaded machine. Cells are the p50 and p99 of writes
in ms, before the loss and then until its detection. Large objects have 8 MiB, at 4 writes and 6 reads a second, so their p99 is about the slowest request.
In the first row, the worst p99 was 378 and 18 ms. The other rows are from earlier commits than its 6ceb3e0b.

| Case | 4f7bc215 | With suspicion |
|---|---|---|
| Frozen, the median of three alternating runs | 8, 19; **367, 375** | 9, 20; **8, 17** |
| Frozen, large | 48, 84; 591, 1,185 | 67, 168; 81, 121 |
| The same, detected after 30 s | | 50, 99; 53, 187 |
| `--links internet` | 89, 101; 1,041, 1,128 | 87, 96; 89, **314** |
| The same, detected after 30 s | | 88, 95; 90, 179 |
| `--links internet`, large, detected after 30 s | 173, 244; 188, 2,291 | 189, 250; 204, 443 |
| Killed (a temporary change of the lab) | 9, 24; 9, 29 | 10, 23; 9, 38 |
| Killed, large | 56, 91; 66, 100 | 56, 127; 62, 130 |

**The target of twice the p99 is missed where the first round trips dominate.** A request that is in progress at the loss needs one round trip to notice it and one for the replacement:
2.3 to 3.3 times the usual time. On `internet` links those are the p99 of a 5 s window, but not of the default 30 s. The p99 of reads there was 2.2 times its baseline over 5 s (2.8 before) and
1.1 times over 30 s. That of large reads over 30 s was 2.0 times (4.1 before), and 2.7 times on loopback.

Without a loss, suspicion moves almost no piece. Of 2,561 uploads on `home` and `random` links none asked for other nodes, and at saturation on loopback 0.4% did, which moved 0.03 of 80 pieces.

## What each step gained, on `internet` links

| Version | p50 | p99 |
|---|---|---|
| 4f7bc215 | 1,041 | 1,128 |
| Suspicion, with replacements only below the quorum and a threshold of twice the usual duration | 166 | 901 |
| The threshold from the round trip, and replacements from 11 late puts | 168 | 388 |
| The uploader names the suspected regions when it asks for replacements | 89 | 314 |

## Wrong guesses

- **The coordinator can infer the dead region from the excluded nodes.** It can for the first upload. Once a gateway's segments avoided the region, none of its nodes was excluded, and 10 to 13 of
  11 to 16 replacements went there.
- **An overdue put to a long-suspected node can be given up.** A test with nodes that had returned committed 50 pieces: their new dials only looked overdue beside near nodes.
- **Sixty live targets suffice.** They do, but the quorum then includes the slowest sixth of the nodes, which doubled the median.
