# known-56: TestShortPausesCauseNoElection failed in 10 of 300 seeds

**Found by** a model that ran more seeds.

**Cause.** The test was wrong. It pauses a random member for 600 of every 800 ms. In the traced seed, one member was drawn so often that
it added 210 ms to its round trips, became unfit and transferred its group, as intended.

**Fix.** The test keeps its five seeds and allows no new term. `TestShortPausesMoveOnlyTheLeadershipsOfAnUnfitMember` runs the same workload with any
seed. Every election by a timeout fails it. So does every transfer, except one from an unfit member, and one back to it for each of those. Seeds 1 to
600 and 830000 to 830299 pass. An exception derived from the schedule was tried and dropped: a member that got 9 of the 30 pauses was already demoted.

**That was half of it.** The test still failed 5 of 100 further seeds. A variant that paused the three members equally often had 33 transfers in 1,000 runs, so the
system was wrong too. With stalls in two or three of five seconds, the median of one member was high while those of its peers were near zero.

| Change, cumulative | Transfers in 1,000 runs: equal pauses; independent draws |
|---|---|
| None | 33; 24 |
| Peers report the higher of their median and their mean delay | 1; 9 |
| Samples from before a long pause of the process are dropped, and disks are compared in the same way | 0; 2 |

The remaining transfers are right: independent draws can give one member most pauses for seconds. So no test of that workload can forbid them for every seed.
`TestShortPausesCauseNoElection` now has the same 30 pauses in random rounds, in 40 seeds instead of 5. The other test keeps the independent draws, and is stricter:
it no longer trusts the member's own judgement, and accepts a transfer only if the schedule gave that member 4 of 7 consecutive pauses.
