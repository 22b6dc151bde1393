# known-56: TestShortPausesCauseNoElection failed in 10 of 300 seeds

**Found by** a model that ran more seeds.

**Cause.** The test was wrong. It pauses a random member for 600 of every 800 ms. In the traced seed, one member was drawn so often that
it added 210 ms to its round trips, became unfit and transferred its group, as intended.

**Fix.** The workload is unchanged, and every election by a timeout still fails the test. So does every transfer, except one from an
unfit member, and one back to it for each of those. Seeds 830000 to 830299 pass.

No seed had detected a poll of one round instead of two. `TestColdStartNeedsASecondPollRound` now does.
