# backlog-6: reconciliation kept corrupt pieces and ignored their replacements

**Found by** a model that tested the product. After a backup, 72 pieces of one object were corrupted behind their first share, and repair replaced them.
After the restore, `reconcile` reported no unrecoverable segment, and the object was unreadable.

**Cause.** It read one share of each piece, and a listed piece that verifies keeps its slot.

**Fix.** A piece is read whole if another node offers the same one. The finder's script then adopted all 72 replacements instead of 17. There was no failed attempt.

**Cost.** The admin's host reads each replaced piece that its former holder still has.

**Limit.** `--mark-unread` reads no whole piece, because a node of normal speed could then count as slow and have its pieces marked lost.
The recovery steps begin with a run without that flag. Damage to a piece without a replacement is left to the scrub and the audits.

**Test.** `TestOnlyAListedPieceWithAnOfferedReplacementIsReadWhole`.
