# Review of the guarantees

The components were written in parallel, so their interfaces were the likeliest source of bugs. A model that wrote
none of the code read it against each guarantee, wrote a test for each suspicion, and then ran clients under faults.
docs/guarantees.md holds the result. All runs were on a shared 32-core machine with a load average of 180 to 280.

## Bugs found

None loses data or returns wrong bytes. Each test but that of bug 4 failed before its fix.

1. **A broken route to one region disqualified its honest nodes.** The brake engages when over half of all challenged
   nodes are silent, and one region is less. The nodes kept sending heartbeats, so they counted as online, and their
   debts failed at the deadline: 11 or 12 failures each, then disqualification. Verdicts that rest on silence are now
   deferred while over half of a region's online nodes are contained, with an alert.
   Rejected: treating those attempts as unattributable. A colluding region would then stay healthy and paid forever.
   With the chosen fix its debts still age, so it is unpaid and repaired.
   Test: `TestUnreachableRegionIsJudgedOnlyAtTheAbsenceLimit`.
2. **A node could void every audit with its address.** The dialer classified `EADDRNOTAVAIL` as a local error, and a
   local error voids a challenge. That error also depends on the dialed address, such as IPv6 on a worker without it,
   and the node chooses its address. It stayed online, healthy and paid. The error now creates a debt.
   Test: `TestNodeAddressCannotCauseALocalError`, with a mock dialer.
3. **An uploader could block an honest node's exit forever.** Repair ranked a segment with fewer than 29 holders, or
   with inconsistent coding, as not repairable, although moving an exiting node's piece is a copy that needs no other
   holder. Such pieces are now copied. Test: `TestExitCopiesPiecesOfSegmentsThatCannotBeRebuilt`, three cases.
4. **An exit dropped open challenges.** The exit monitor looked at containment, which neither an issued challenge nor
   an unattributed debt sets. It now asks the audit state. An unused call that marked a node exited without the
   monitor was removed. Test: a step in `TestNodeExitsOnlyWhenNothingBlocksIt`. It needs the new dependency, so it was
   not run against the old code.
5. **A node panicked after a full disk during compaction.** A compaction copy is skipped when a put of the same piece
   is in the same commit group. It reported success even when that put failed, and removing the old log then found a
   live record. The panic prevented the loss. Test: `TestCompactionCopyFailsWithThePutThatSupersedesIt`.

One manual page promised too much: a recovery override can undo deletes whose pieces are already collected, and the
holders would fail audits. docs/coordinators.md now says to pause audits and collection. Nothing enforces that.

## Runs

| Run | Result |
| --- | --- |
| `nimbara-lab faults`, seeds 7301 to 7306, before the fixes | No violation. 209 faults, 20,728 successful calls, 4,021 acknowledgements and 2,805 debts checked, 18 cheaters caught, 513 honest nodes unpenalised. |
| Seeds 8811 to 8817, after the fixes | No violation. 5,086 acknowledgements and 3,017 debts checked, 21 cheaters caught, 597 honest nodes unpenalised. Seed 8816 was run twice: the first run aborted when `fork` returned `EAGAIN` on the shared machine. |
| aws CLI on 56 nodes: 7 rounds of `sync`, server-side copy and batch delete of 41 keys, with 6 coordinator kills, paused regions, worker kills, an exit and frequent collection | All bytes equal, no key listed after its delete, none of 16,555 pieces missing, none of 993 audits failed. The node exited. |
| `TestClientInvariantsHoldWhileProcessesFail` (new) | No violation in 393 conditional increments with 447 conflicts, 268 writes and 393 reads of multi-segment streams, 449 paged listings and 299 bucket deletions. |
| `TestColdStartWithLateCoordinatorsDeletesNothing` (new) | Passed. No earlier cold-start test ran garbage collection. |

No run found any of the five bugs; all came from reading. The invariant test was shown able to fail: ignoring
`If-Match`, not pinning a reader's version, and sealing a bucket that has objects were each caught in about 5 s.

## What the fault schedule does not check

- Conditional writes, multi-segment streams, bucket deletion, delimiters, and the order and uniqueness of a listing.
  The invariant test now covers these. Copy and batch delete under faults were covered only by the aws CLI run.
- Availability: a run in which nearly every call failed would pass. The storm test checks uploads during repair.
- Every `Forbidden` answer to a HEAD counts as transient, because it has no body that names the cause.
- Urgent repair is not counted against the cap, because nodes cannot tell it from customer traffic.
- The command does not fail when a check examined no case. The end-to-end test does.
- Cheaters never go offline on purpose, and there is no membership change or restore. Other tests cover each, without
  concurrent faults.
- The wrapped disk issues no real fsync and bypasses the piece store's sync thread.

## Read and found sound

| Area | What was checked |
| --- | --- |
| Metadata | A ticket's deduplication record outlives its deadline. The timer cursor skips nothing. Slot changes are conditional on holder and generation. Bucket seals are ordered by attempt. |
| Garbage collection | A commit is accepted up to its deadline and a piece is trashed only strictly after it, on the same time base. Open challenges withhold a filter. A repeated put races safely with a purge. |
| Uploader against nodes | The segment root binds the geometry, so a false length or a second put cannot make an honest proof fail. |
| Exit | Completion waits for scans that started after every shard had the fence. |
| Client | Listing merge and paging, cached bucket IDs, version pinning, and buffer ownership after cancellation. |
| Router and gateway | Retried calls are idempotent, and a failed body commits nothing. |
| Repair, accounting and restore | Queue order, the cap, interval deduplication, and the freeze after a restore. |

Replication was read only in part: the host, elections, the leader, recovery and the override, but not snapshots or
membership changes. Those rest on the simulation and on the `wipe`, `roll-back` and `stale-quorum` faults.

## Not fixed

The limits are listed in docs/guarantees.md. The most serious remains bug 1 for a set of nodes that is not a region,
such as one provider's network: from one vantage point it cannot be told from nodes that refuse audits. A fix needs
workers on independent networks, and a verdict only when they agree.
