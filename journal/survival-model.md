# One survival function and one planner

**Decision.** Survival and health are functions of a segment's holders (`placement.Layout`). One planner lowers one deficit for uploads, repair, exits
and moves. The checker asks it whether work is possible, and a shard replaces a healthy slot only if that lowers the same deficit. Entries below feature
version 4 keep the old rules (`placement/version3`).

It is as durable and as fast as release ad2f78fe in usual fleets, and better in uneven ones. **It has fewer mechanisms, but hardly fewer lines.**

## The problem

Placement had 53 bugs, 29 of them found in earlier fixes. It approximated survival by caps that followed the healthy nodes. Each exception needed a waiver,
and each waiver a reverse move: 4 waiver levels, 5 mode flags, up to 4 selections per upload, and 4 planners of moves. The checker, the worker and the shard
each decided in their own way whether a target exists. Health depended on the slot order, and 40 new nodes injured 1,803 of 14,197 segments in random fleets.

## Health

| Option | Verdict |
|---|---|
| The lowest of the total, and the pieces without the largest region plus 14, two regions plus 28, the largest owner plus 6 | Rejected by reasoning. 27, 27 and 26 pieces in three of seven regions would have a health of 54 instead of 42, and four owners with 20 each 66 instead of 24 |
| A maximum matching under both caps | Exact, but each step of the planner would solve one |
| The total less both excesses | Counts a piece twice, so an upgrade could injure, and an added piece could lower it |
| **The total less the larger excess, of regions or of owners** | Chosen. It is the first option for any number of lost regions or owners |

It equals the old health unless one segment exceeds both caps, or has a subnet that spans regions or owners. It is then higher, but a safe segment still keeps 52 - 14k pieces
without any k regions, and 52 - 6k without any k owners. Holders in one subnet count as one piece, which survives a failure if any of them does. Choosing one of them
as the representative would let a returning node lower a count.

## Goals

The caps are the higher of those that the *members* and the healthy nodes need. Members include nodes that have been offline for under 12 hours, so an outage lowers no cap. A join can still lower a cap, so there are two sets. The planner
and the background threshold use the current caps. Injury uses the higher ones in `placement.retained_caps`, which the control leader keeps for 7 days after the
members stop needing them. A setting reaches every process with the fleet view, survives a restore, and gives the operator a command, all without new code.

| Rejected | Why |
|---|---|
| Deriving the caps from the vetted nodes | No stored state, but six new regions would not count for a week or more, and their vetting would injure at once |
| Ending the period when no shard has a segment left to move | Needs a report from every shard, and still a time limit for segments that cannot move |
| Fixing the upload's requirements too | An outage of 20 of 900 nodes, one of two small regions, would refuse all uploads for 12 hours. They follow the healthy nodes |
| Caps that follow only the members, so that an outage changes no goal (8230dd30) | A large outage [refused all uploads and left every segment injured](bugs/outage-1-fixed-caps-refuse-uploads.md) |
| Retaining the caps of an outage too | 80 pieces in two of seven regions would count as safe for 7 days after the others have returned |

**The load limit** stays where it was, in the derivation of the caps. The planner never prefers a small domain for its own sake: it draws uniformly among the nodes that
are equally useful, from the region furthest below its share. The prototype's tie-break, the sum of squares, would have given every small owner a piece of each segment.

## The planner

Given the final number of pieces, each survival goal is one more cap. So the first stage is the old proportional draw, and if it finds all nodes its result is optimal.
Otherwise the planner adds the best remaining nodes, exchanges targets while that lowers the deficit, and drops those that add nothing beyond 60 pieces.

Against exhaustive search, with 7 pieces on 8 to 13 nodes:

| Fleets | Feasible | Missed | Not optimal in some term |
|---|---|---|---|
| 20,000 with distinct subnets | 9,668 | 0 | 14 |
| 20,000 whose subnets span regions and owners at random, first version | 8,223 | 380 | 1,302 |
| 10,000 of those, once a holder with subnet neighbors is never skipped as equivalent to another | 4,116 | 6 | 102 |

## Wrong guesses

- **That the bound on greedy draws could go** (`owner_matrix.go`), since the planner exchanges. Without it the owner cap was lower in 162 of 3,000 random fleets, and in 10
  the upgrade injured the stored segments. It is also a load limit: the lower cap needed 40 pieces from 40 of 240 nodes. With it, no cap differs in 20,000 fleets.
- **That an upload should always need 29 pieces outside its largest owner.** That refused 5 of 2,125 uploads that the old code accepted. The old number stays, and the planner aims higher.
- **That an outage need raise no cap, if repair takes pieces that add no health.** Such repairs also used the last targets of an exit.
- **That only repaired pieces should move** to restore survival, which keeps old data out of small regions. In one of 15,000 fleets those were the pieces that the region's survival needed.
  Their number now bounds the moves.
- **That the checker could run the planner for every segment beyond a cap.** After a cap falls that is most rows: 52 µs each, against 1.6 µs for the closed form.
- **That uploads need no rule for a lost region.** Replacements went back to the region that had just failed, since it was furthest below its share.

Two exceptions were dropped. Urgent repair no longer keeps 31 offline vetted slots for 10 minutes at a health of 49; moves restore them afterwards. And no piece is added in a subnet that has one.

## The upgrade

A new leader of a shard at version 3 stores rules without caps. The old apply then accepts every added piece and checks the same survival of an upload, so no old selector is needed.
The checker queues no move of a healthy piece until version 4, except for vetting. A worker of ad2f78fe at version 4 plans by its own rules, and the shard judges each piece.

On 112 node processes in 4 regions, two of them with one owner, replacing the three coordinators one by one repaired nothing. With one old coordinator left, the loss of 38 nodes was repaired to a health of 60 by an old worker,
and all 800 objects were intact. In another cluster, 60 nodes joined 90 in four new regions: no segment was injured, and all met the two-region guarantee 3 s later. An old worker then handled an
owner assignment and a drained region.

## Comparison with ad2f78fe

One upload in each of the [design review's](design-review.md) 20,000 random fleets. "Survives" means 29 pieces.

| | Only old | Only new |
|---|---|---|
| Accepts the upload (14,197 both) | 0 | 68 |
| Survives its largest region | 0 | 6 |
| Survives its largest owner | 11 | 118 |
| Survives its unvetted holders | 2 | 14 |
| Keeps 31 without two regions | 10 | 129 |
| Gives its largest owner a share that is 5 points higher | 170 | 142 |

8 of those 13 losses were examined. In each, the failure was no goal of an upload in that fleet, and the old draw survived it by chance.

| Of 14,197 segments | Old | New |
|---|---|---|
| Injured when 40 nodes join in a new region | 1,803 | 0; background work starts for about 6,000 |
| Injured by the upgrade | | 0 |
| Queued by the upgrade | | 96, all below a health of 60 before |

After the loss of one or two regions in 12 usual fleets, 120,000 worn segments had the same health, rank and replaced slots under both. So the storm benchmark injures the same segments.

`nimbara-lab simulate --skip-detection --days 180 --sample 10000`, old; new. About 100 sampled segments are injured by one region, so those figures vary by 10%.

| Variant | Seeds | Injured, millions | Until safe | Expected loss | Bytes, PB |
|---|---|---|---|---|---|
| Equal regions | 1 to 4 | 0.95, 0.88, 0.72, 1.07; 0.94, 1.02, 0.91, 1.19 | 4.1, 3.3, 2.8, 5.7; 4.0, 3.2, 3.9, 5.4 h | under 1e-56 | 6.61; 6.61 |
| Unequal | 1 to 4 | 6.5, 6.2, 5.5, 5.9; 6.1, 5.9, 5.4, 6.5 | 33, 29, 31, 33; 38, 29, 34, 32 h | under 1e-54 | 7.20; 7.21 |
| Two equal regions | 1 | 59; 58 | 8.8; 8.8 days | 19,700; 11,200 | 9.24; 9.27 |
| The two largest | 1 | 90; 90 | 11.1; 11.1 days | 21,900; 13,400 | 11.9; 11.9 |
| Exits | 1 | 0.57; 0.68 | 2.5; 3.2 h | under 1e-56 | 9.64; 9.65 |
| Nearly full, growing 10% a day | 1 | 1.03; 1.02 | 3.5; 3.7 h | 6.9; 8.2 million, with 758; 760 of the sample | 28.4; 27.8 |

With the default sample of 100,000 and 365 days, seeds 1 to 3 injure 0.89 to 0.98 million segments and are safe after 3.2 to 3.4 hours. The manual had 0.8 to 1.0 million and 3.4 to 3.5 hours
for the old code, which was not run again at that size. The time without the offline grace, which the last few segments decide, is 17 to 36 hours instead of 17 to 25.

Microseconds with 50,000 nodes of 5,000 owners, the median of three runs on a loaded Xeon, old; new. A repair is its plan and its selection, after the loss of a region.

| Fleet | Upload | Scan of a row | Repair |
|---|---|---|---|
| 7 equal regions | 19; 15 | 1.7; 1.7 | 31; 20 |
| 3 equal regions | 15; 13 | 1.6; 1.6 | 27; **37** |
| One region has 96% | 18; 13 | 1.7; 1.8 | 29; 18 |
| One owner has 70% | 33; 25 | 1.7; 1.8 | 31; 19 |
| One of 3 regions is full | 28; **72** | 26; 16 | |
| One of 7 regions is vetted | 29; **97** | 2.0; **2.4** | 37; **135** |

Per view, a selector takes 23 ms instead of 43, and an assessor 29 instead of 82, which now includes a selector. Numbering the subnets and owners once replaced most hash tables.
A subset of 96 nodes takes 33 µs instead of 20 ms, because it walks a permutation of the aliases instead of sorting the fleet.

## Size

`placement` and `ranking` had 4,391 lines without tests. They have about 4,130, of which 130 are new features (a node's notices and the retained caps), and 456 more replay old logs.
The estimate was 3,100. It omitted the derivation of the caps (530 lines), which the load limit and an upgrade without repairs both need, and the search that makes the planner cheap.
What went is the waivers, the repeated selections, three of the four planners of moves and the checker's own count of targets.

## The rules in detail

Where a proportional draw is not enough, uploads, repair, exits and moves follow one order of goals. First, 31 pieces should remain without the segment's
largest region, without its largest owner, and without its unvetted nodes. Next comes a health of 60, then 35 pieces after each of those failures, and
then the highest health. A piece exceeds a cap only for these goals, for an exit, or while the segment has fewer than 60. A healthy piece moves only if
that brings its segment closer to them, and a move ends as soon as its segment is injured.

- A cap rises if the fleet cannot fill 80 slots under it without giving some nodes over 3 times the mean load. The owner cap also rises until the goals fit together.
- An outage raises the caps in the same way, and lowers none. If it ends within `repair.slot_retention`, they fall at once, and repair spreads the segments that were written meanwhile.
- If the vetted nodes are full, up to 4 pieces of a segment move to new nodes, so that audits can vet them.
- A node that connects from one subnet and serves in another belongs to the one that has more nodes.
