# Confirmation of mass actions, and a dashboard that can be trusted

**Decision.** Every command that can harm nodes or segments is first expressed as an assumption: facts, regions and owners of some
nodes, and settings. Shard leaders assess each segment with and without it, using the repair policy itself. One list of hazards
decides whether `--yes` is needed. `at-risk` is the same scan. The dashboard shows unknown as unknown, and takes the time to safe
from the scan instead of the queue.

All figures are from local clusters on a shared machine.

## Confirmation

The first release disqualified 15 honest nodes after a deadline had been too low for 6 s, and suspended 70 of 94 nodes without a
warning, down to a health of 24.

| Option | Result |
|---|---|
| `--yes` on every such command | Rejected. It breaks harmless scripts, and operators learn to always pass it. |
| A limit on the nodes of one command | Rejected. The 70 suspensions were 70 commands, and `placement.distinct_subnets=true` names no node yet can lower every health to 1. |
| Estimate from per-node piece counts | Rejected. It cannot tell whether a segment is lost. |
| A scan under an assumption | Chosen. In the test it predicted 1.000 times the traffic that repair then used. |
| Enforce it in the admin service | Not built. The control leader would have to scan every shard inside a request, and the first release's command could never confirm. |
| An interactive prompt | Not built. Repeating the command works alike in terminals and scripts. |

A scan of every segment is too slow for each single suspension in a large cluster. A node holds one piece of a segment, so n nodes
lower a health by at most n unless a cap tightens. The last histogram therefore proves most small changes harmless. Sampling a key
range was rejected, because segment IDs are ordered by time and old segments have lower health. The scan was not timed at 90
million segments.

Trying the commands on 140 nodes showed two wrong guesses:

- Counting only injured segments was not enough. Merging four regions lowered the health to 53, injured nothing, and queued all
  400 segments for background repair without confirmation. Newly queued segments are now a hazard.
- Disqualifying 60 offline nodes reported "0 segments lose health", which is true and misleading. The headline figure now counts
  the segments that have a piece on a changed node.

A string slice flag drops an empty value, so `--region R --owner "$UNSET"` would select the whole region. The selector uses string
arrays, and refuses a value that matches nothing.

## Maintenance, retirement and lost objects

Maintenance is one time in the node's record, before which no outage deadline passes. A new fact would have needed changes in
ranking, shards and workers; this needs none, and expires without a command.

Retirement reuses disqualification, with its own reason, and apply checks that each node is still offline.

`delete-lost` could have accepted every unreadable object. A script that fed it from `at-risk` during an outage would then delete
data that was about to return. It counts the pieces of offline and suspended nodes as present.

## Loss of quorum

The dashboard showed "Safe" for 17 s, because each poll waited 15 s for leaders and read the coordinators' states before that wait.
A shorter timeout would make a large or slow cluster permanently unknown. The status call now polls the coordinators while it
waits, and ends once most have been unreachable for 1 s (4 s for the command, to cover a restart). The banner appeared 2.7 s after
two of three were killed. For every other cause of a slow poll, a page marks data older than 5 s as outdated.

## Time to safe

It read 69 minutes for a true 2.4, then stayed 40-70% high. The code had two causes:

- The rate averaged over the idle time before the repair. It now covers only the present run and bandwidth limit, and is the limit
  itself for the first 10 s.
- The queue's bytes assume that all 80 slots are filled, but 60 nodes hold at most 60. The scan now sums only the writes that have
  targets, and only for injured segments. This also removes the extrapolation from a bounded queue.

With both, 60 nodes left and a 500 kB/s cap, the largest error of any estimate in a 26 s repair was 2.2 s, about one poll. The two
changes were not measured separately.

## Updates of the page

A reload cannot keep the focus. The page now has one script, admitted by its hash, that fetches the same server-rendered page and
patches the document. The histogram uses percentages instead of a scaled view box, so its labels stay 12 px high.

Object counts come from a cached scan of the object keys. A replicated counter would have needed a migration, and a write in every
commit.

## The list of hazards

A command needs `--yes` if it would:

- drain or retire a node;
- leave more than one node, and over 10% of the nodes, suspended;
- lower `node.offline_disqualify_after` below a day;
- lower that setting, `reputation.disqualify_delay` or `containment.deadline` so that it can expire within a day for a node that is
  now offline, suspended or contained, respectively;
- make a segment unreadable, or lower one to a health below 35;
- injure over 1% of the segments, or, unless it changes a single node, queue over 1% of them for repair.

The check scans the metadata of every segment, unless the last health histogram already proves the change harmless. `--timeout`
does not limit that scan. If a shard does not answer, a change that can lower health needs `--yes`. With `--yes`, the command waits
at most 3 s for the figures. The check is part of the command, so programs that call the admin API directly do not get it.
