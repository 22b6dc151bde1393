# lead-pause: a pause during a scan postponed the next one by a multiple of the pause

A model found it by reading `CountObjects`, whose count stayed for 500 times the pause. The checker's next scan waited for 32 times the
pause with 16 shards, unless many nodes changed, and a status accepted the old scan meanwhile. It needs a coordinator that keeps its
leadership, such as the only one.

**Cause.** Both limit their CPU time by a multiple of the last scan's duration, which they took from the clock.

**Fix.** `Yielder.GetWorkDuration` counts at most 50 ms for each step of 512 rows. So a pause keeps a count for at most 25 s more.
Two siblings have an upper bound now: the lifetime of the dashboard's at-risk report, and the cooldown after repair has waited for
returning nodes. The interval of garbage collection has one in the timeout of a pass.

**Test.** `TestPauseDuringACountDoesNotFreezeIt`, `TestPauseDuringAScanDoesNotPostponeLaterScans`,
`TestPauseDuringAScanDoesNotFreezeTheAtRiskPage`, `TestPauseDuringAPostponementDoesNotExtendTheCooldown`.

**Cost.** A coordinator that needs over 50 ms for 512 rows scans more often than its budget permits. While the at-risk page is open,
a scan of over a minute takes more than an eleventh of the time.
