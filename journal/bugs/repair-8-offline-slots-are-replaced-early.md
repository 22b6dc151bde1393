# repair-8: repair replaced offline pieces before their 12 hours without need

**Found by** a model that read the code. With 15 to 20 holders offline, a repair replaced some of their slots to reach a health of 66. The first fix still did so with more.

**What cannot be kept.** A segment has 80 slots with one holder each, so with k offline pieces listed its health is at most 80 - k. The manual also promises
repair below 60, and that a repair stops below 60 only if space is short. For k > 20 that contradicts a retention of 12 hours. Repair
wins, because it exchanges a piece that may return for one that is readable.

**Fix.** A repair that is due replaces k - 20 such slots, and none for k up to 20.

**Tests.** Cases of `TestWorkOfASegment` fail without either fix, and [random fleets](placement-random-fleets.md) check the bound. On 140 node processes, with 23 to 27
holders offline, every segment kept 20 of them listed, against 14 before.

**Cost.** Such a repair ends at 60 to 65, and may write fewer than 6 pieces. In `nimbara-lab simulate --sample 20000 --days 60`, the second fix raised the repair traffic after the loss of two regions from
5.06 to 5.14 PB, and left the expected losses and the figures for one region unchanged.
