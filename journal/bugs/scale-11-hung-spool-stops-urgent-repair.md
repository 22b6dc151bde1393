# scale-11: a hung write to the spool stops urgent repair on a small worker

**Found by** a model that tested the product. With a budget of 256 MiB, four of six segments of 64 MiB stayed at a health of 30.

**Cause.** The memory of every piece of that write stays counted until it returns, so no further job fits.

**Fix.** After 5 s without progress, the delivery takes back every piece but the one being written. Those can be sent or dropped, as after a write error.

**Test.** `TestUrgentRepairContinuesWhileTheSpoolHangs` fails without the fix.
