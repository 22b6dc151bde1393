# closure-2: small repairs below a health of 35 fill the worker's memory behind one slow target

**Found by** a model that tested the fix of [orderings-1](orderings-1-small-stragglers-exceed-memory-budget.md). 20,000 objects of 7 kB at a health of 30 had 5 targets, one at 512 kbit/s,
and `memory_budget` was 256 MiB. Two more holders failed after 30 s, and 5,189 segments were unrecoverable, in both runs. Without that fix, none was.

**Cause.** It is [preemptions-4](preemptions-4-stragglers-below-35-fill-memory.md) for small objects. Each job now reserves its real 21 kB, and at a health of 34 none is preempted.

**Open.** The attempts of preemptions-4 apply, and there was no time for another. The fix of orderings-1 stays: without it, one slow target makes the worker exceed its
budget by a multiple, at any health below 60. The limit on jobs that preceded both stalled too, at 14,336 segments in the scenario of orderings-1.
A job that kept only its pending piece in memory would avoid both.

**Test.** The expected failure of preemptions-4 shows the cause, with large segments.
