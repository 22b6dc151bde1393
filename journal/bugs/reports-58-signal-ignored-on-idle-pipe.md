# reports-58: `cp -` and `cat` ignored a signal on an idle pipe

A model that tested the product found it. They still ran 20 s after SIGTERM.

**Cause.** No context interrupts a read or a write of a pipe.

**Fix.** An object command waits at most 5 s for its canceled operation.

**Test.** `TestCopyWithUnusualPaths/SignalEndsBlockedCommands`.
