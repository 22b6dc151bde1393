# latest-1: reinstatements hid a replaced fleet from the unlock

A model that tested the product found it. The old side reinstated 29 nodes and retired 19 after the backup. The unlock succeeded, and the old side then acknowledged writes that were lost.

**Cause.** The number of changes was derived from the present facts, so a reinstatement lowered it. A reinstated node also counted for the lease at once, because its alias was old.

**Fix.** The control group counts reinstatements, so each raises the number. The lease's record has a bitmap of the departed nodes, and a reinstated one counts only in a later record.

**Siblings.** A node kept the last announced number, which a lagging replica could lower. It now keeps the highest of an incarnation. A recount without nodes gave a permanent lease, and now counts as no fleet.

**Cost.** A reinstated node counts for the lease after about 15 s, as a new one does. A fleet that has lost its lease needs a recount for that. The record grows by up to one bit for each alias.

**Test.** `TestEachDepartureAndReinstatementRaisesTheChangeCount`, `TestReinstatedNodeCountsOnlyInALeaseRecordThatIncludesIt` and `TestSavedFleetChangeCountFallsOnlyInANewIncarnation`.
