# Restoring metadata that is older than the nodes

## Problem

After a restore the nodes know a future that the metadata does not: later filters, later aliases, and pieces that they
rightly collected. Each mismatch either loses data or penalizes an honest node.

## Decisions

- **Time.** Continuing from the dump's time would make nodes ignore every filter until it caught up, and would reuse the
  time prefix of segment IDs. Replicated time never runs faster than real time, so the dump's time plus the backup's age
  is an upper bound. The margin is 10 s, because modification times of objects show this clock.
- **Identifiers** skip a gap instead of being collected from the nodes, which may be offline and are not trusted. Aliases
  index arrays, so their gap is 10,000 rather than 2^32.
- **Collected pieces.** One option was to excuse every failed audit of a segment older than the restore. That exempts all
  existing data from audits for good. Chosen instead: one pass that reads a share of each piece and marks absent ones
  lost while audits are paused. It excuses a cheater once, and it costs a read of 4 KiB per piece (30 TB at the design
  size, computed).
- **Debts** in the backup are dropped. The node may have answered and then collected the piece, and a debt outlives its
  segment.
- **Dump order.** The control group is last, so it knows every alias and bucket that a shard names and has the highest
  fleet epoch. The price is a bucket that is deleted during the backup: its segments survived without a name, until
  the restore learned to purge them (input-limits.md).

## Wrong guesses in the test

The test first waited until the nodes had trashed exactly the pieces of the deleted objects, and timed out twice with
1% missing. False positives were the first suspect. The cause that fits the count is the pieces that an exit had just
moved: their commit deadline is that of the repair lease, far beyond the 15 s of the test's uploads.

## Exit of a wiped node

Writing the exit tests beside this one found a race: in one of two runs a wiped node that answered with generic errors
became `exited` with no failed audit. Its 120 pieces were rebuilt before the reported challenge was issued, which voided
it. A copy that fails without an admission of loss is now deferred until the node owes an audit.
