# closure-2: small repairs below a health of 35 fill the worker's memory behind one slow target

**Found by** a model that tested the fix of [orderings-1](orderings-1-small-stragglers-exceed-memory-budget.md). 20,000 objects of 7 kB at a health of 30 had 5 targets, one at 512 kbit/s,
and `memory_budget` was 256 MiB. Two more holders failed after 30 s, and 5,189 segments were unrecoverable, in both runs. Without that fix, none was.

**Cause.** It is [preemptions-4](preemptions-4-stragglers-below-35-fill-memory.md) for small objects. Each job now reserves its real 21 kB, and at a health of 34 none is preempted.

**Fix.** [A job ends with its rebuild](../repair-delivery.md). A segment with one pending piece then keeps 2.4 kB in memory instead of 21 kB.

**Test.** The small case of `TestFrozenTargetsDelayNoPieceWithAFastTarget` fails without the fix.
