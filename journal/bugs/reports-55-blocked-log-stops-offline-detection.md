# reports-55: a blocked log stopped offline detection and repair

A model that tested the product found it. With the control leader's log pipe full, 49 dead nodes stayed online.

**Cause.** Each line was written on the goroutine that logged it.

**Fix.** Lines pass through a backlog of 4 MiB to one writing goroutine. Further lines are dropped and counted. A closed pipe does
not end the process, and an exit waits at most 2 s for the log. Exiting on a blocked log was rejected: one collector can block
every coordinator.

**Tests.** `TestUnreadOrClosedLogPipeStopsNoWork`, `TestBlockedDestinationBlocksNoWrite`.

**Cost.** A crash loses the lines that are still queued.
