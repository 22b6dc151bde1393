# verdicts-1: a gateway of 7556186 follows an unrecognized trial restore

A model that tested the product found it. The trial ran at a removed member's address, which the gateway's file still listed, and reached
no live coordinator. After a rolling restart of the live ones, `ListBuckets` returned 503, also 10 s after the trial had stopped.
A current gateway was unaffected.

**Cause.** The old router adopts any higher incarnation, and only a recognized trial hides its topology.

**Open.** No fix was tried. An unconfirmed restore could hide until a node of its backup has returned.

**Test.** `TestUnconfirmedRestoreWithoutNodesIsHiddenFromEarlierRouters` is expected to fail.
