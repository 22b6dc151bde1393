# busy-holders: a read rotates among near holders that are always busy

**Found by** CI: `TestHoldersThatAreAlwaysBusyAreReplaced` took about 1.5 s instead of 0.4 s in 3 of about 200 runs.

**Cause.** After its pause, a busy node with a short round trip again had the best forecast. With many of them, one was always
out of its pause, so the last range of a read never went to a farther node.

**Fix.** Each "busy" answer to a read adds a doubling delay, up to 2 s, to that holder's forecast for that read.

**Test.** `TestHolderThatWasBusyRanksLastAfterItsPause` always fails without the fix. The test above, unchanged, passed 962 of 962 runs.

**Cost.** A read may prefer a slower holder to one that was briefly busy.
