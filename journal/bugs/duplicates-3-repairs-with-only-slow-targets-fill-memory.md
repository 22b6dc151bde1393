# duplicates-3: repairs with only slow targets fill the worker's memory and delay urgent repair

**Open.**

**Found by** a model, while it fixed duplicates-2. In a test, 18 repairs had only frozen targets. A larger segment of lower health with fast targets then gained no
piece in 30 s.

**Cause.** A backlog admits jobs after each second without a new transfer, up to the memory budget. A job that has stored no piece is not preempted.

**Not fixed.** Without a receipt, a job cannot tell slow targets from a slow link of its worker, and preempting it would discard all its work. That change was
not tried. A larger `memory_budget` takes longer to fill.

**Test.** `TestRepairsWithOnlySlowTargetsDoNotBlockUrgentRepair` is expected to fail.
