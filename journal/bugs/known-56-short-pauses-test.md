# known-56: TestShortPausesCauseNoElection failed in 10 of 300 seeds

**Found by** a model that ran more seeds.

**Cause.** The test was wrong. It pauses a random member for 600 of every 800 ms. In the traced seed, one member was drawn so often that
it added 210 ms to its round trips, became unfit and transferred its group, as intended.

**Fix.** The test keeps its five seeds and allows no new term. `TestShortPausesMoveOnlyTheLeadershipsOfAnUnfitMember` runs the same workload with any
seed. Every election by a timeout fails it. So does every transfer, except one from an unfit member, and one back to it for each of those. Seeds 1 to
600 and 830000 to 830299 pass. An exception derived from the schedule was tried and dropped: a member that got 9 of the 30 pauses was already demoted.
