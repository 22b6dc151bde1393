# repair-8: repair replaced offline pieces before their 12 hours without need

**Found by** a model that read the code. With 15 to 20 holders offline, a repair replaced some of their slots to reach a health of 66.

**What cannot be kept.** A segment has 80 slots with one holder each, so with k offline pieces listed its health is at most 80 - k. The manual also promises
repair below 60 after 30 minutes, below 52 after 10 minutes and below 41 at once. For k > 20, k > 28 and k > 39 these contradict a retention of 12 hours. Repair
wins, because it exchanges a piece that may return for one that is readable. It then goes to 66, so that the next lost piece causes no further repair.

**Fix.** For k up to 20, no such slot is replaced.

**Test.** Two cases of `TestWorkOfASegment` fail without the fix. **Cost:** such a repair ends at 60 to 65, and may write fewer than 6 pieces.
