# piecestore-5: abandoned puts on a blocked disk take the memory of all reads

A model that tested the product found it. After 2 to 3 minutes of uploads to a frozen file system, the node answered "busy" to every read and audit, and showed no problem.

**Cause.** Puts waited for the commit token without a limit, and each kept its part of the memory budget that gets share.

**Fix.** If no commit group ends for 20 s, the queued puts fail, later ones fail at once, and the store reports a write fault, so the node offers no space. The end of the
write or a successful probe ends that state. Only the group that is being written keeps its memory.

**Test.** `TestPutsDoNotAccumulateBehindBlockedWrite`.

## `admin verify` beside a busy node

Each range had its own 24 "busy" answers, and a busy node gets one call in 2 s. So a batch took 6 minutes in virtual time, and had five attempts.

**Fix.** A batch of `verify` fails after a minute of "busy" without a served range, and is not repeated.

**Test.** `TestManyReadsOfAHolderThatIsAlwaysBusyShareOneTimeout`.
