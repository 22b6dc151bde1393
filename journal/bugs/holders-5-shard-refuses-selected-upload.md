# holders-5: a shard refused an upload that selection had accepted

**Found by** [random fleets](placement-random-fleets.md) with 90% of the nodes full, in 3 of 1,500. It was not repeated on processes.

**Cause.** A commit fills the caps in order of piece number. After the shuffle, a vetted node beyond the caps could take the room of a node that selection had counted.

**Fix.** An upload that may have no spare piece lists the nodes beyond the caps last. No cost is known.

**Test.** `TestCommitCountsThePiecesOfAnUploadInAnyOrder`. Since the [survival model](../survival-model.md), a commit counts in no order, and that test fails if it does.
Seed 559 of `TestUploadsAndRepairsInRandomFleets` [no longer reaches the bug](../regression-tests.md).
