# K6: a suspension discarded rebuilt pieces

**Found by** a model that read the code, as a sibling of rebuild-5 and scale-7.

**Cause.** A suspension canceled every batch, which dropped the pending pieces of all segments with a health of 35 or more. So did a bandwidth limit
that fell to a sixteenth, as at the end of an emergency.

**Fix.** Both end only the jobs that are still reading. A suspended worker stops renewing its leases, so others get its segments after 3 s, and it restores
the remaining leases afterwards. Meanwhile it sends its pieces, but repeats failed targets only for a health below 35.

**Test.** `TestWorkerDeliversItsRebuiltPiecesAfterItsJobsAreAbandoned` fails without the fix. `TestSuspendedWorkerKeepsNoLeaseAndReadsNothing` covers the leases.

**Cost.** A worker can send a piece whose slot another worker has replaced meanwhile. The shard rejects its receipt.

**What remains.** A failed spool or a full index discards pieces. [A restart](K6-restart-discards-rebuilt-pieces.md) has its own fix.
The loss of a segment then needs more failures than the guarantees cover.
