# scale-12: segments whose spooled pieces cannot be read stay urgent

**Found by** a model that tested the product. While reads from the only worker's spool hung, five of six segments stayed urgent.

**Cause.** A read that times out counts as a canceled write, so no limit drops the piece, and the worker renews its lease.

**Open.** No fix has been tried. `TestUrgentRepairContinuesWhileSpoolReadsHang` is expected to fail.
