# Restoring metadata that is older than the nodes

## Decision

A restore starts a [cluster incarnation](cluster-incarnation.md). `admin reconcile` then asks each node for the pieces that it
received since the backup, adopts those that verify, and marks the collected ones lost. Shard leaders remove the rows of buckets
that the control group lacks. An override uses the same three steps.

## Problem

After a restore the nodes know a future that the metadata does not: later filters, later aliases, and pieces that they
rightly collected. Each mismatch either loses data or penalizes an honest node.

## Details

- **Time.** Continuing from the dump's time would make nodes ignore every filter until it caught up, and would reuse the
  time prefix of segment IDs. Replicated time never runs faster than real time, so the dump's time plus the backup's age
  is an upper bound. The margin is 10 s, because modification times of objects show this clock.
- **Identifiers** skip ahead instead of being collected from the nodes, which may be offline and are not trusted. Aliases
  index arrays, so they skip only 10,000.
- **Collected pieces.** One option was to excuse every failed audit of a segment older than the restore. That exempts all
  existing data from audits for good. Chosen instead: one pass that reads a share of each piece and marks absent ones
  lost while audits are paused. It excuses a cheater once, and it costs a read of 4 KiB per piece (30 TB at the design
  size, computed).
- **Debts** in the backup are dropped. The node may have answered and then collected the piece, and a debt outlives its
  segment.
- **Dump order.** The control group is last, so it knows every alias and bucket that a shard names and has the highest
  fleet epoch. The price is a bucket that is deleted during the backup: its segments survived without a name, until
  the restore learned to purge them (input-limits.md).

## Audits wait for reconciliation

The manual alone used to order the two steps. With 40 of 150 objects deleted and purged after the backup, and audits resumed without
reconciliation, 20 of 98 honest nodes were disqualified within 30 s (local timers, one run). The control group now refuses
`audit.paused=false` until one run has read or marked every listed piece.

Excusing "not found" at nodes that reconciliation has not reached was rejected: a cheater would refuse to list its pieces and stay
excused. The price of the refusal is that a fleet with offline nodes needs `--mark-unread`. Their pieces stay on them until repair
replaces them, since filters include lost slots, and are read as a last resort.

## Adoption

With 5 of 7 regions lost one at a time after a backup, a299222 lost 59 of 60 objects whose rebuilt pieces were all on online
nodes. Now all 60 are unrecoverable after the restore, 1,020 pieces are adopted, and none is lost.

- **Pull, not push.** Lists sent with heartbeats would have to be stored somewhere. A week of uploads is hundreds of millions of pieces.
- **A merge, not a map.** Records and lists are both sorted by segment ID, so the command holds one page per node: 530 MB at 20,000
  nodes (computed). The cursor jumps to the next stored record, so invented IDs cost at most one call per record, up to a limit.
- **A get with a reserved piece number,** not a new frame. An old node then answers "not found" instead of closing the connection.
- **Its own command.** A repair's replacement refuses a holder that looks healthy, as every dead node does right after a restore, and
  enforces the region cap, which the last copies in two surviving regions exceed.
- **Adopt first, then mark.** The other order makes repair rebuild pieces that exist.
- **One share per piece** proves the piece's number under the segment root. Whole pieces would be 280 times the bytes.
- **Per node.** One flag for the cluster would always be overridden, because some of 20,000 nodes are always offline.
- **An a299222 node does not say whether it joins with pieces.** It was first taken to have some only while collection was paused, so a
  later one trashed adoptable pieces. It now always waits for reconciliation. The price is that a new, empty one waits too.
- The first version verified each shard in a run of its own. In `faults`, one stalling node then cost its timeouts in every shard,
  and reconciliation missed its two minutes. It is now one run.
- A unit test found that a vacated slot kept its generation, which the record format forbids. That entry would have stopped
  every replica of its shard.

## Buckets

A restore purged the objects of deleted buckets offline, and an override did not. One loop on the shard leader now does it for
both. It reads the shard first and the control group second, so a new bucket never seems deleted. The same loop removes the seal
of each deleted bucket, of which 700 recreations used to leave 700 in every shard. A timer set by the purge itself would have missed
the seals that a299222 has already left.

Unfinished uploads with an unrecoverable segment raised a critical alert that no command explained. Aborting them automatically
would discard acknowledged parts during an outage, and hiding them would hide a loss, so they are listed and the operator aborts them.

## Wrong guesses in the test

The test first waited until the nodes had trashed exactly the pieces of the deleted objects, and timed out twice with
1% missing. False positives were the first suspect. The cause that fits the count is the pieces that an exit had just
moved: their commit deadline is that of the repair lease, far beyond the 15 s of the test's uploads.

## Exit of a wiped node

Writing the exit tests beside this one found a race: in one of two runs a wiped node that answered with generic errors
became `exited` with no failed audit. Its 120 pieces were rebuilt before the reported challenge was issued, which voided
it. A copy that fails without an admission of loss is now deferred until the node owes an audit.
