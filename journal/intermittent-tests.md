# Intermittent tests at 7556186

A model ran the tests repeatedly on a loaded machine, and found these errors in the tests themselves. Those in the product are in [bugs/](bugs).

| Test | Cause | Change |
|---|---|---|
| `TestSlowSnapshotOutlastsTheStallTimeout` | Its heartbeats were queued and never sent | It flushes them |
| `TestRecordIsReloadedAfterPiecesMove` | It assumed the first 80 nodes as holders, but an upload replaces a straggler | It moves the pieces to whichever nodes hold none |
| `TestEachConcurrentCallGetsItsOwnReply` | Its burst outlasted a real-time stall timeout on slow cores | The same burst runs in virtual time |
| `FuzzApply` | It applied settings that no leader proposes | It makes the proposer's check |
| `FuzzRecovery` | It rejected the intended error for a newer format | It accepts that error |
