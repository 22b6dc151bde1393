# backlog-1: while space was scarce, no holder stored its lost piece again

**Found by** a model that tested the product. Six of 40 nodes stopped, and then two holders at a time lost their piece of one object.
Its health fell to 32, 30 and 28 without a repair, although those holders had space.

**Cause.** Scarce space limits the slots of a job, and empty slots preceded lost ones. A holder is a target only for its own slot, so the job had no target.

**Fix.** A plan reserves room for each lost slot whose holder accepts pieces. Those slots still follow the empty ones, which get the spare nodes.
The finder's script then restored a health of 34 after each round. There was no failed attempt.

**Cost.** Such a job can replace a lost piece, which a salvage might have read, instead of an empty slot. A job without that limit replaces both.

**Test.** `TestLimitedRepairIncludesTheLostSlotsThatTheirHoldersCanStore`.
