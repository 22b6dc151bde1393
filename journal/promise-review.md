# Review of the guarantees

**Decision.** A model that did not write the code reviews it against each guarantee. The reviews below are in order, and
[Guarantees](../docs/guarantees.md) has the limits that remain.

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
   Test: `TestUnreachableRegionIsEvaluatedOnlyAtTheAbsenceLimit`.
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
holders would fail audits. The second review, below, made the pause automatic.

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
- Availability beyond a floor of half of the reads and half of the writes (see below). The storm test checks uploads
  during repair.
- Every `Forbidden` answer to a HEAD counts as transient, because it has no body that names the cause.
- Urgent repair is not counted against the cap, because nodes cannot tell it from customer traffic.
  `TestUrgentRepairStaysUnderTheLimitAndIsCounted` measures it at the worker's sockets, and compares the coordinators' counters with those
  (27.9 of 28.4 MB). It fails with a limit twice as high.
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
membership changes. The second review read those.

## Second review

A second model closed the gaps above, and then read snapshots, membership changes and every speed change since the
[baseline](baseline.md). The tests of items 1 to 5 failed before their fixes.

1. **An override of the control group issued identifiers twice.** A replica that continues without a quorum can lack
   entries that the shards have acted on. It then reused their aliases, account IDs, bucket IDs and fleet epochs. A reused
   bucket ID would show one account the objects of another, a reused alias would blame a new node for an old one's
   pieces, and a shard at a higher fleet epoch would receive no node facts. Each entry now carries the configuration's
   epoch, and the first command of a new one applies the amendments of a restore. It is in the state machine so that no
   command can precede it. Tests: `TestOverrideReusesNoIdentifierOfTheLostEntries`, and on real processes
   `TestOverrideWithOneSurvivorSkipsIdentifiersAndResumes`, which was written after the fix.
2. **An override left audits and collection running.** The command now recovers the control group, commits the pause, and
   only then overrides the shards. Rejected: pausing afterwards, which an interrupted command would skip; and pausing only
   without a quorum, since a quorum with an old disk loses writes too and nothing reveals that.
   Test: `TestColdStartWithoutOneCoordinatorNeedsOverride`.
3. **A node's DNS record could redirect workers and clients.** The fleet table now has the IP address that answered.
   A heartbeat causes a lookup once per offline timeout, and a handshake only if the recorded address is no longer among
   the answers. Rejected: checking addresses in every dialer, because customers' clients lack the cluster's setting.
   Cost: one IP address per node, as the coordinators' DNS gives it. Test: `TestFleetTableHasOnlyVerifiedAddressesOfAHostName`.
4. **A retried delete applied to a recreated bucket.** A coordinator authorizes a retry before it looks up the ticket's
   result, so "no such bucket" did not prove that the first attempt had no effect. The client took a new ticket for the new
   bucket. That answer is now final for every ticketed write. A seal is still retried, because it is the stored result.
   Test: `TestRetriedDeleteDoesNotApplyToRecreatedBucket`.
5. **Version 2 URLs were malleable.** An unsigned `x-amz-` header could not be added, but six altered requests kept their
   signature. They removed `uploadId`, `tagging` or a forced content type by merging it into the previous value, removed a
   copy source by moving its colon into the header name, or changed it with a repeated header or a Unicode space. All are
   refused. The reverse of a merge is a valid request, so it remains possible.
   Test: `TestPresignedV2RefusesOtherRequestsWithTheSameStringToSign`.
6. **The fault test had no availability floor.** Half of the reads and half of the writes of the ordinary clients must
   now succeed during the faults. The four short schedules had 0.91 to 1.00 for reads and 0.90 to 1.00 for writes, at a load
   average of about 125, and seeds 9100 to 9103 passed. The floor is low because a client of a dead gateway fails quickly and
   so makes many calls. The check is tested on synthetic outcomes.

| Read, with no bug found | What was checked |
| --- | --- |
| Snapshots | Rows are staged in a new generation and verified before the switch. The state is flushed before the log is reset, and a crash between them is completed on start. A reused generation is above its range tombstone. |
| Membership | One voter changes at a time, no entry follows an unapplied configuration, and a replica ID belongs to one incarnation. |
| Sync thread | Every write is followed by `fdatasync` before its receipt, and both errors are returned. The thread writes no pointer and does not grow its stack. The buffer stays referenced until the completion. |
| Hash and coding kernels | Lengths are checked before the assembly, and unused lanes repeat a valid message. Batch verification falls back to single pieces on any mismatch. |
| Repair | Inputs and outputs are verified as before. Buffers are released only after every call that refers to them has ended. |
| Transport, fleet table, key cache | Fragments and overtaking preserve Raft's assumptions. Shared pages are copied before a write. Keys are checked by version. |

The programs build for arm64. Under qemu-user, the short tests of the hash, coding, Merkle and segment packages passed on
arm64 and on an x86 processor without AVX, and those of the piece store and the piece protocol on arm64. Emulation on an
x86 host does not exercise arm64's weaker memory order.

## Third review

A third model read the last round of speed changes: the table scan, early elections, previews of small objects, the
vector kernels, recycled buffers, the proof cache, audits by the coordinators, the override's time and the refusal of
overload. It found no loss of data and no wrong answer. The tests of both bugs failed before their fixes.

1. **Overload aborted transfers in progress.** Only the requests that start an operation can be refused, but a download
   repeats one for each segment, and so does an upload, which also needs a ticket for its commit. With the retry budget
   spent, one refusal cut a body short after its headers or discarded a whole upload. Those calls now retry until their
   timeout. Rejected: exempting them at the coordinator, which cannot recognize them without a new field.
   Tests: `TestOverloadDoesNotAbortDownloadInProgress`, `TestOverloadDoesNotAbortUploadInProgress`.
2. **Moving to a random coordinator could make a node offline.** A node that reached only one of five closed its working
   connection every 30 minutes, and then waited for up to four timeouts of 7.5 s. The previous coordinator is now tried
   second. Test: `TestExpiredConnectionCostsAtMostOneTimeout`.

The review missed a data race in the buffer pool, in code that it covered. `b2f4c22` fixed it.

| No bug found | What was checked |
| --- | --- |
| Table scan | A temporary test ran commits, flushes, compactions, ingests and installations concurrently on a real disk, across five reopenings. All 487 scans equalled an iterator; about 460 read the tables. An unknown key kind is an error, and the disk format is pinned. |
| Previews | Authorization precedes the preview, and the pieces are used only if the confirmed answer has the same segment ID and offset. A deposed leader can disclose a deleted object's key, to a caller who may read that bucket. |
| Early elections | They start through the same `campaign` as the timer, which refuses a passive replica, and they still need a pre-vote. |
| Kernels | MACs are compared in constant time. The tests pass with AVX-512, with `GODEBUG=cpu.avx512f=off` and with `cpu.all=off`. The programs build for arm64, but were not run there. |
| Recycled buffers | With every released buffer overwritten, the short tests of the client, repair, the piece protocol, the store and the node passed under the race detector. |
| Proof cache | An entry is keyed by a seeded hash of the leaves just read, and audits bypass it. |
| Audits by the coordinators | A proof stops only its own debt and does not close it. Silence cannot void an attempt, because the call outlasts `audit.timeout`. |

`TestLargestCommandIsReplicated` timed out in two of three runs under the race detector, at load averages of up to 390.
It took 74 and 156 s before these changes and 76 s in the run that passed. The short test set skips it.

## Not fixed

An override does not repair a bucket whose deletion was lost: that bucket can stay sealed until it is deleted again. The sync thread links to two private functions of the Go runtime, so
each toolchain upgrade must run the piece store's tests.

A wall clock that is far ahead during an override expires unfinished multipart uploads, and nothing checks that clock. The table
scan uses Pebble's `sstable` package and file names, so each upgrade of Pebble must run the tests of `replication/storage`.

The other limits are listed in docs/guarantees.md. Two were closed later: bug 1 for a set of nodes that is not a region
([containment.md](containment.md)), and replicated time after an override ([replica-recovery.md](replica-recovery.md)).

## Fourth review

A fourth model checked the changes since `1ff6cdb` on real processes, at load averages of 70 to 210. It found no violation
of a guarantee and changed no product code. A copy of the tree with counters showed which new paths the schedules reach.

| Path | In seeds 6900 to 6903 | Further evidence |
| --- | --- | --- |
| Previews | 2,169 used, 22 outdated, 13 followed by an error | Using an outdated preview fails `exact_bytes`. |
| Early elections | None: [the proxy hid refusals](fault-testing.md#refusals-that-never-arrived) | Now reached. In seeds 6910 to 6919 a partition also looked like a refusal, so live leaders were suspected: 49 early elections, no violation. No run produced a nomination; the simulation covers those. |
| Table scans | 175 of 1,094 scans read a row from a table, because the flush interval is a minute | Seeds 6910 to 6919 flushed every 0.7 s, and 2,720 scans merged several tables. Skipping the tables' rows fails `exit_after_replacement`. |
| Audits by the coordinators | 358 attempts and 51 confirmed silences, but no proof | Two proofs in seeds 6920 and 6921 with `containment.overdue=1s`. `TestWorkersRouteDisqualifiesCheatersAndNoHonestNode` covers that case, without a failover. |
| Large reads from data pieces | 22 reads, none with a bad piece | Below. |
| Overload | None | Below. |
| Subsets of 96 repair targets | None: the fleet has 91 nodes | Below. |

The following runs used the fault test's clients and checkers, and each ran once. They take one to two minutes each and
depend on fixed delays or on old binaries, so they are not in the repository.

- **Large reads.** 24 of 80 nodes served wrong bytes, and 6 others at a time were killed or paused, while 8 clients overwrote
  and read objects of 2 to 67 MiB. All 934 successful calls were linearizable and had exact bytes; 136 corrupt ranges were rejected.
  21 whole-object reads failed after a correct prefix. The Go client's errors named an overwrite, and S3 bodies end without a cause.
- **Overload.** Every process had one processor, 3,500 clients read one object, and the coordinators were paused and killed.
  87,799 of those reads were refused and none reported absence. 321 refused puts, deletes and multipart uploads were removed from the history
  of 24 other clients, which stayed linearizable, so none was seen to take effect. A coordinator that refuses after its commit fails this check.
- **Repair's targets.** 70 of 420 nodes were lost, with 20,000 segments and a threshold of 76. No segment had a node twice or more
  than 17 pieces in a region, and every piece on a running node verified. The spread of one storm is coarse: a node received 46 to 1,313
  pieces, 660 on average, beside about 3,800 that it held. `TestSubsetsOfDifferentSeedsCoverTheFleetEvenly` shows that no node is favored.
- **Upgrade.** Binaries of `1ff6cdb` stored 3,006 objects of 0 bytes to 150 MiB, one of them multipart, and part of another upload.
  The 147 processes were replaced one at a time under traffic, one coordinator by SIGKILL. 9,163 calls succeeded and were
  linearizable; 3 reads of an overwritten two-part object failed. Every object read back, the open upload completed, and `admin verify`
  found no defect in 252,988 pieces. A region's loss was then repaired in 7 s. Two coordinators still had a table of the old version
  when it began, and one afterwards. The old `nimbara cp` still read from the new cluster.

**A subset weakens the draw by subnet.** Subsets are drawn by node, so a subnet with many nodes is in more of them. With 100 of 20,000
nodes in one /24, that subnet received 78 times a single node's pieces at a subset size of 96, 69 times at the earlier 160, 10 times at 2,000
and 1.1 times without a subset. It still holds at most one piece of a segment, and no more than 100 separate nodes would.
Repair now [draws its subsets by subnet](placement.md#subsets-and-subnets).

## A model's review of the store, upgrades, restores and abandoned writes

A model that had not written this code read it and ran it on local clusters, on a loaded machine.

| Found and fixed | Evidence |
|---|---|
| A node that the backup lacks, and that rejoined after garbage collection had resumed, got filters before any reconciliation. | No alert in 3 minutes. It now states at its join that it has pieces. |
| A filter from before an adoption was sent after it. It trashes the adopted pieces, or purges them if their retention has passed. | A unit test. Filters now record who was unlisted, and a pause discards them. |
| A store used its path, so after a lazy unmount it wrote logs and a manifest into the mount point. | 15 files in a directory that replaced the store's. Files are now opened relative to its descriptor. |
| A restart on a full disk revives purged entries beyond a truncation. After a second truncation, reading one looped without end. | A unit test. 30 seeds of six power losses on a disk that stays full lose no piece. |
| `adopt` said that the network lists 0 pieces for every offline node. | It used the paid count. |
| The JavaScript SDK's default presigned PUT got `BadDigest`. | [The gateway's journal](s3-gateway.md) has the rule. |
| `reconcile` failed while a coordinator of a299222 led the control group. | Seen after an override. The fix has no test. |
| A coordinator sometimes cleared 8 GiB at its start, in its request for huge pages. | 35 of 95 foundings took 9 to 13 s. After the fix all 244 took at most 2 s. |

**What held.** One coordinator of a299222 ran beside two new ones, through repair, an exit, a disqualification, ledger periods and an
override. Its 798 entries replay with equal state hashes. On a full tmpfs, logs of 8,188 KiB shrank to 820 KiB after 90% of the objects were
deleted. A node on a read-only mount served every piece. The new check `abandoned_write` passed its 9 cases, and failed 8 of 9 with the
gateway's socket check removed.

**Left.**

- One founding did not finish in 3 minutes, before the fix for huge pages. Its logs were not kept, so that cause is a guess. 264 later ones finished.
- A shard that reaches feature version 2 takes the new placement rules and the trash quota only at the next fleet epoch.
- At version 1, the exit of a node with several recent audit failures waits for the upgrade.
- A call stream sends no deadline and no user agent, and at 4,096 active calls it reads no cancellation. No handler needs the first two today.
- A node with a pending challenge has its scrub report deferred, so an audit that meets a lost log first still counts against it.

## Pay, owners and stolen hosts (a model's review)

A model that did not write these features read their code and followed their pages on local clusters of 45 and 63 nodes.

| Found | Change |
|---|---|
| The admin log, and so every backup, had the webhook's whole URL with its password and path. | Only the host is recorded. |
| `create_key` with a reused request ID returned the secret of any existing key that it named. | The key ID is part of the stored request ID. |
| Abandoned downloads were charged 16% more than had reached the client. | [Metering follows TCP's acknowledgements](paying-for-service.md#when-a-byte-counts-as-delivered). |
| A payout that was negative or had no address was dropped. | It is carried forward. |
| `account delete --purge` returned before the rows were deleted. | It waits for them. |
| A misspelled name was revoked without notice, and a revoked worker logged 18 lines a second. | The command warns, and the worker exits. |
| `make build` in a linked worktree gave the version `(devel)`. | It stamps `git describe`. |

These held: the events `disqualified`, `unserving` and `audit_overdue`; a minimum version in a fleet of two versions; the rotation of an
access key; the viewer's refusals; markup and formulas in contacts and reasons on both kinds of pages and in the CSV; and the banners for
lost regions, the only gateway, paused tasks, a failing webhook and a lost quorum. Other encodings and layouts of four configuration
files were either read correctly or refused.

Left, and stated in docs/accounting.md:

- Repair reads are paid and not charged. By calculation, an owner with 6 of the 29 sources earns 0.41 per terabyte that they upload with too
  few pieces and delete again. Closing that needs a charge for repairs that an upload causes, or a minimum storage time.
- Nothing refuses a download price below the pay for serving.
- A restored ledger can list pay that the lost cluster's statements already had.

The close at the end of a calendar month and a restore within an interval were read, and are tested only in-process.

## A model's review of health, repair policy and the operator's tools

A model that had not written this code read it against the promises, and ran local clusters of 60 to 112 nodes, once per case.

| Found | Now |
|---|---|
| Small reads concealed nodes that refuse large ones. Slow unserving nodes starved all other piece challenges. Direct downloads made honest slow nodes unserving | [Fixed](service-score.md#found-by-a-review) |
| With regions of 42, 19 and 19 nodes, an upload from near the largest was refused: its first 60 receipts had only 20 outside it | The coordinator tells the client how many receipts suffice. A second commit was no option, because a ticket keeps its rejection |
| `delete-lost` counted the lost slots of suspended nodes as gone, although a recheck can restore them | They count until the node's verdict or retirement |
| The test of audit cheaters took 138 s, nearly all in consecutive timeouts of the node that stalls | 84 s with a timeout of 2 s and a shorter delay before the recheck |

These held: unserving nodes stayed so through a control failover; an audit-only node and five honest ones exited together; 80 paused
nodes returned without a repair; maintenance deferred repair until it expired; drain, retire and assign did what they announced.

Left open are the cases at the end of [the service score](service-score.md#open). A failover also resets the scores below the limit, and the
relapse penalty. While those 80 nodes went offline, repair read 38 MB and wrote nothing.

## A model's review of transfers and the repair worker

A model that had not written this code read the scheduler, the piece protocol, the client's data path and the worker for buffer lifetimes,
the verification of each range and receipt, and late commits. It found no way to lose data or return wrong bytes. The coordinator's side of
late receipts was not read, and the spill file was only read.

It found that one stalled reader made a node busy for all others, that trickling holders outlasted the duplicate budget, and that packet loss
made large transfers three to four times as slow as necessary. [Real TCP](real-tcp.md) has the fixes and the runs on 150 machines. Holders that
trickle, lie or are always busy were tested only in-process. Left open: the worker's backlog with long jobs, readers with many connections,
and the 16 GiB of spill files, which is not divided between accounts.

## A model's review of the fault checks and of leadership

A model that had written none of this code compared `faults` with the ten promises, and read the changes to its checks and to replication.
[Fault testing](fault-testing.md#runs) has the runs and their four failures.

| Found | Now |
|---|---|
| An honest node could be unserving, and so unpaid, for part of a run without a violation | The check `honest_service` |
| No observer ran after a restore, so slots, pending challenges and durability at acknowledgement went unchecked there | They resume after reconciliation |
| A hot key that changes its shard moved leaders without end | [A budget](fitness-to-lead.md), tested only in the simulation |

With share verification removed from the new transfer layer, `exact_bytes` had 118 violations. The replication simulation passed 700 fresh
seeds of random faults, 300 of them after the last change to consensus.

Left open:

- The fourth cheater loses no piece but counts among the six damaged nodes, so at most five nodes of a run lose or corrupt pieces.
- `good_piece_kept` excuses a replacement in a region with over 14 slots. The default fleet has only 13 nodes in a region.
- `TestShortPausesCauseNoElection` fails with seed 830005, one of 30 fresh ones. Repeated pauses add 201 ms to one member's round
  trips, and it hands over as unfit, which is the intended rule. The test predates that rule, and is unchanged.

## A black-box check under faults

A model that had written none of the code listed the promises, and wrote a harness that shares no checking code with `internal/lab`.
The harness has 2,000 lines, needs root and depends on fixed delays, so it is not in the repository.

### Method

Each scenario creates a cluster with `dev up`: 3 or 5 coordinators, 2 workers, 2 gateways and 63 to 140 nodes. The harness restarts the
coordinators and nodes behind its own TCP proxy, which partitions them, limits their links and counts the workers' bytes. 21 clients of the
AWS SDK, without retries, record every put, conditional put, multipart upload, delete, get, range, head and listing. Porcupine checks that
history. The harness also records `admin nodes` and `admin object`, and parses the nodes' logs by docs/formats.md. Only the cheaters are the lab's.

| Scenario | Faults |
|---|---|
| Mixed | Two of five coordinators are killed, paused, partitioned or wiped, one is rolled back, and all restart. Workers, gateways and one or two regions are killed or paused. Five nodes cheat and two exit. |
| Consensus | The same faults of three coordinators and their callers. Twice, only a lagging replica and one with an old or empty disk run. |
| Overlap | With 128 shards, every service process fails on its own schedule, so quorums can be lost. |
| Routes | All workers lose all nodes, and then ten, each for longer than `containment.deadline`. Five of seven regions freeze for 40 s. |
| Repair | 56 of 126 nodes die, and 200 segments of 1 MiB are repaired at 8 MB/s through failovers. Then 35, 34 and 29 nodes remain. |
| Slow | Nodes send 4 Mbit/s, or 2, with 40 ms of delay. Objects have up to 70 MiB. Two regions die during an exit and downloads. |
| Restore | A backup under load, the loss of five regions with a repair after the third, and a restore by docs/backup.md. |
| Upgrade | From a299222, with faults after each step. Seven nodes are upgraded first, and the others last. |
| Unserving | Four control failovers with paused workers, while one node serves only single shares. |

Every run also plants a violation for each check in a copy of its record, and fails unless the check reports it. Defective builds were
caught too: reads without a quorum (5 keys not linearizable), no check of the client's socket (2 of 12 abandoned writes took effect), and
no share verification (an unpunished cheater and 112 internal errors, but no wrong byte). A build without passivity was caught in two of
three runs. The miss was not explained, and the probe's partition was lengthened afterwards.

### Failures

| Commit | Failure | Cause and result |
|---|---|---|
| `418f651` | Two restored coordinators did not start. | `cluster restore` always wrote the default `metrics_listen`, which also hides them from a remote Prometheus. It now has the flag. |
| `e65ffcf` | A node that refused its 31 large pieces was paid again after a failover, and then healthy for 25 s. | A new leader with under 20 audit results took that for a mass failure, whose verdict one served piece ends. Fixed in `f6cee88`: the node was paid after 4 of 4 failovers before, and after none since. Test: `TestFailoverIsNoMassFailure`. |
| `e65ffcf` | Such a node recovered in another run. | The check was wrong: the node had only pieces of one share left, which it serves whole. The check now allows those, and the consensus scenario gained a node that cannot shed its pieces. That found the bug above. |
| `e65ffcf` | `faults --partial`: repair reached 0.83 to 0.88 of its cap in `cut-worker-regions`, also in 3 of 3 runs each on `f6cee88` and `cab667a`. | The worker leased bandwidth for nodes that it could not reach, and failed too few jobs to suspend itself in time. Fixed in `835e103`. |
| `840cb3c` | In the routes scenario, 12 honest nodes were offline for up to 4 s. | At a load average of about 300, heartbeats timed out for 10 s. `node.offline_timeout` is 5 s there, and 30 s by default. Not changed. |
| `840cb3c` | Seed 11034 of `faults`: 49% of the repair bytes were useful. | Each new shard leader leased a running job again. [Fixed](repair-progress.md#leases-across-a-failover) in `c81b946`. |

### Runs

| Commit | Seeds of `faults` that passed | Scenarios that passed |
|---|---|---|
| `418f651` | 12 of 12, from 10000, 4 on slow links | 5 of 6 |
| `becfe97` | | 6 of 6 |
| `e65ffcf` | 14 of 14, from 10012, 6 on slow links | 8 of 11, with the reproduction of the failover bug |
| `f6cee88` | | 1 of 1 |
| `840cb3c` | 49 of 50, from 11000, 14 on slow links | 8 of 9. Three more were interrupted for the next commit |
| `835e103` | 16 of 16, from 11100. Six more were interrupted for the next commit | |
| `c81b946` | **50 of 50**, from 11200, 14 on slow links: 1,947 faults and 197,579 calls | **9 of 9**, once each: 178 faults and 206,063 calls |

On `c81b946`, `faults --partial` met every bound for its 13 kinds, in one run. These are the scenarios' cases on that commit.
None is a violation.

| Promise | Cases |
|---|---|
| Durable uploads | 3,377 keys read back at the end. 19 objects had 35 pieces on disks without late receipts. 12 uploads to 35 nodes were read from 29, and 6 uploads to 34 were refused. |
| Exact bytes | 22,029 bodies, 1,340 of at least 1 MiB |
| Reads see writes | 280,767 reads and writes, counting each key of 4,861 listings |
| No escape from audits, and true health | 11 cheaters, one of which kept going offline and one of which was exiting. The health of 2,753 segments was compared with the disks. |
| Exits | 346 pieces had a replacement when their node was first seen as exited. |
| Stale writers | 48 writes to a gateway that was being paused, and 194,669 listed pieces with a valid checksum |
| Repair | 193 windows of 10 s, the highest at 0.999 of the cap with TLS and audits. 200 segments were in order within 5 s, up to the first failover. Uploads succeeded in each of 11 windows of 5 s. |
| Honest nodes | 892 had no failed audit. None was offline or unserving, unless it had been stopped or cut from the workers. |
| Stale replicas | 32 reads got no answer from a stale quorum. |
| Others | 159 requests with revoked keys, 200 objects without two regions, 84 objects from two regions after a restore, and 8 ledgers that charged at most the received bytes |

**Not checked by the harness:** default timeouts, packet loss, power loss, disk faults, wrong clocks, the Go client, overrides, changes of
membership, overload, quotas, fairness between accounts, subnet and owner limits, presigned URLs, and the amounts of pay.

**Read and left.** During a real mass failure, a node that was already unserving is paid too, and one small piece can end its first verdict.
Renewals that queue up during a failover each restore the same lease, and each of those reads its segments.

## Contradictions in the manual of v0.4.0

A model compared the manual with itself and with v0.3.0's, and listed 14 contradictions and 15 weaker promises.

| Subject | Resolution |
|---|---|
| Stale reads from an isolated old quorum; revocations after `--until`; restarts of workers; errors in a rolling restart; nodes of one subnet on a shared line | The product changed |
| 3 or 5 replicas; the operator and compliance mode; the time limit of a download; the ignored checksum of a presigned URL; the allowance of deferred pay; requests and old nodes in a rotation; the backup's delay of writes; exiting nodes among the 35; urgent and other repair; suspension and disqualification; `seconds_to_safe` | One statement was imprecise, and is corrected |
| Write loss in an override; audits lost in a restore; nodes that fail only some readers or delay their reads; old disk images; old nodes in a rotation; late containment; the duration of a repair and of a suspension | The README lists them again |
| The extra piece at a change of the control leader; the emergency limit; the exit's sample; the quarter of the fleet that a lease needs | They remain, as stated limits |

## The tests of each guarantee

The checks are those of `nimbara-lab faults`.

| Guarantee | Tests | Scenarios below | Checks |
|---|---|---|---|
| An acknowledged upload is durable | `TestUploadsNeedExactly35Nodes`, `TestCommitDropsIneligibleAndCollocatedHolders`, `TestCompletionValidatesPartsAndHealth`, `TestFailedPutCommitsNothing` |  | `durable_at_ack`, `synced_receipt`, `pieces_present` |
| A download returns the uploaded bytes or an error | `TestReadsNeedExactly29GoodPieces`, `TestSourcesAreReplacedMidStream`, `TestReaderNeverMixesVersions` |  | `exact_bytes` |
| Reads see every acknowledged write | `TestClientInvariantsHoldWhileProcessesFail`, `TestMergedPagesEqualSortedKeys`, `TestOutdatedBucketIDIsResolvedAgain`, `TestBucketDeletionIsUndoneOrResumed`, `TestRetriedDeleteDoesNotApplyToRecreatedBucket` |  | `linearizable`, `no_wrong_refusal`, `availability` |
| Going offline does not escape an audit | `TestRefusingWorkersDoesNotEscapeAnAudit`, `TestWipedNodeIsDisqualifiedAlthoughRepairRefillsIt`, `TestWipedNodeCannotExitAndIntactNodeCanReturn` | 1 to 4 and 6 | `challenge_kept`, `cheater_caught` |
| A piece is healthy only while its node serves it | `TestNodesThatServeSelectivelyLoseHealthAndPay`, `TestManySelectiveNodesAreFoundAndRecover`, `TestServingEveryChallengeDoesNotConcealUnservedReads`, `TestServingSmallReadsDoesNotConcealRefusedPieces`, `TestUnservingNodesDoNotStarveOtherChallenges`, `TestFailingMajorityLosesHealthAndIsRepaired`, `TestUnresponsiveMajorityLosesOnlyHealthAndRecovers`, `TestLoadExemptsNothingAfterItHasEnded`, `TestRegularFailoversDoNotConcealACheater` |  | `cheater_caught` |
| A node exits only after its pieces are replaced | `TestNodeExitsOnlyWhenNothingBlocksIt`, `TestExitConditionsAreCheckedAtApply`, `TestExitCopiesPiecesOfSegmentsThatCannotBeRebuilt` | 3 and 16 | `exit_after_replacement`, `fence` |
| A stale writer drops no good piece and revives no deleted one | `TestGateway`, `TestNoWriteIsAppliedAfterItsApplyDeadline`, `TestColdStartWithoutOneCoordinatorNeedsOverride`, `TestDeleteOfTheLostHistoryIsNotReplayed`, `TestCoordinatorsThatMissedARestoreServeNothing`, `TestVersion1NodesFollowARestore`, `TestReconcileAdoptsPiecesRebuiltAfterTheBackup`, `TestOverrideReusesNoIdentifierOfTheLostEntries`, `TestOverrideContinuesWithOneSurvivor` | 11 to 14 and 20 | `no_revival`, `good_piece_kept`, `linearizable` |
| Repair is capped, ordered and leaves room for uploads | `TestLimitHoldsInEveryWindow`, `TestCappedRepairLeasesLowestHealthFirst`, `TestPlannerServesLowestRankFirstAcrossShards`, `TestStormRepairsEveryInjuredSegment` |  | `repair_cap`, `repair_order` |
| An honest node is not penalised for another party's fault | `TestUnreportedReadersLeaveTheMinimumRateToAReporter`, `TestWorkersRouteDisqualifiesCheatersAndNoHonestNode`, `TestNodeThatOnlyCoordinatorsReachIsUnpaidButNeverFails`, `TestUnreachableRegionIsEvaluatedOnlyAtTheAbsenceLimit`, `TestOneWorkersBrokenRouteContainsNoNode`, `TestNodeWithADeadAddressCountsAsOffline`, `TestFaultOfAReporterMakesNoNodeUnserving`, `TestMajorityThatFailsAuditsLosesOnlyHealth`, `TestRefusalsThatTheGatewaysCauseMakeNoNodeUnserving`, `TestLoadExcusesTimeoutsUntilTheyAreOverdue` | 5, 7 to 10, 15 and 19 | `honest_node`, `honest_service` |
| A stale replica neither votes nor answers | `TestMemberWithEmptyDiskRejoins`, `TestRolledBackMemberWaitsForTheOnlyOtherCopy`, `TestEmptyDisksNeverBootstrap`, `TestGuaranteesHoldUnderFaults`, `TestRefusalsDoNotEndPassivity`, `TestSimulationDetectsRemovalOfPassivity` |  | `linearizable` |
| A segment that needs no repair survives any two regions. Its healthy pieces are in distinct subnets, at most 14 in a region and 6 with one owner. | `TestSelectionIsValidAndMaximal`, `TestSegmentsSurviveTheTwoLargestRegionsAfterChangesOfTopology`, `TestUploadsThatWouldNotSurviveARegionAreRefused` | | |
| Uploads leave space for repair, and trash counts against a quota. | `TestRepairHasRoomAfterARegionOfANearlyFullFleetIsLost`, `TestOverwrittenDataCountsAgainstTheQuotaUntilItIsPurged` | | |
| Repair makes progress: unrecoverable segments, missing targets and returning nodes waste little of its cap. | `TestUnrecoverableSegmentsDoNotStarveRecoverableOnes`, `TestRepairReadsNothingUntilEnoughTargetsExist`, `TestReturningNodesCauseNoRepair`, `TestLowerRankEndsARetryDelay` | | |
| Slow links make transfers slow, and do not make them fail or repeat. | `TestManyProcessesShareSlowLinks`, `TestEveryWriteSucceedsOverASlowUplink`, `TestCopyOverASlowUplinkListsItsLatePieces` | | |
| An object's segments do not depend on other traffic. | `TestIdleUploadsNeitherBlockOthersNorGetMoreSegments` | | |
| A slow or half-reachable coordinator gives up its groups, and regains them only after a probation. | `TestDegradedMemberLeadsNothingUntilItIsWell`, `TestEveryLinkBetweenMembersCanBeCutInTurn`, `TestCoordinatorThatAGatewayCannotReachGivesUpItsGroups` | | |
| Overload refuses only the start of an operation. | `TestOverloadRefusesOnlyNewCustomerOperations`, `TestOverloadDoesNotAbortUploadInProgress`, `TestOverloadDoesNotAbortDownloadInProgress` | | |
| One account's slow transfers do not make another wait in a gateway. | `TestGateway`: `AccountsAreIsolated` | | |
| An access key reaches only its own account and scope. No coordinator accepts it after its revocation was acknowledged. | `TestKeysAreConfinedToTheirScope`, `TestRevocationIsNotAcknowledgedWhileACoordinatorAcceptsTheKey` | | |
| A restore or override revives no revoked credential by itself. | `TestRestoreRevivesNoRevokedCredential`, `TestOverrideRevivesNoRevokedCredential`, `TestCertificatesAreRefusedWhileARevocationMayBeMissing`, `TestOverrideNeedsANewCertificate` | | |
| Each accounting interval is recorded once. | `TestAccountingRecordsEachIntervalOnceAcrossFailovers` | | |
| A downloaded byte is charged at most once and only if it was received, and nodes are paid for the same bytes. | `TestDownloadsAreMeteredOnceAcrossFailoversAndKilledGateways`, `TestRepeatedTrafficReportCountsOnce`, `TestBytesThatTheClientDidNotReceiveAreNotMetered` | | |
| Pay that cannot be sent is carried forward, and none is listed twice. | `TestRestoredLedgerListsNoPayTwice`, `TestPayoutThatIsNegativeOrHasNoAddressIsCarriedForward` | | |
| An account's deletion completes without its caller. | `TestAccountPurgeCompletesAfterEveryCoordinatorIsKilled` | | |
| A node cannot register a private or loopback address. | `TestFleetTableHasOnlyVerifiedAddressesOfAHostName` | | |
| A node does not run on an empty mount point, on another node's or cluster's store, or on an outdated copy. | `TestRunRefusesEmptyMountPoint`, `TestTokenOfAnotherClusterIsRefused`, `TestRunRefusesStoreOfAnotherNode`, `TestOutdatedCopyOfNodeStaysRefusedUntilAdopted` | | |
| A node reports its disk's faults, and keeps bytes that it cannot parse. | `TestNodeWithUnwritableDiskServesReadsAndTellsItsOwner`, `TestScrubReportsUnopenableLogAndContinues`, `TestOpenRefusesLogsOfNewerFormat`, `TestCompactionKeepsBytesThatItCannotParse` | | |
| A presigned URL permits only the signed request. | `TestPresignedV2RefusesBothFormsOfAnAmbiguousQuery`, `TestPresignedV2RefusesOtherRequestsWithTheSameStringToSign` | | |

### Failure scenarios

| | Fault | Outcome | Tests |
| --- | --- | --- | --- |
| 1 | A node that lacks a piece stalls or goes offline, across a failover. | It is asked for the same share on return. If it never returns, it is disqualified. | `TestOfflineNodeIsAskedForTheSamePieceOnReturn`, `TestNodeThatNeverAnswersAPendingChallengeIsDisqualified`, `TestPendingChallengesSurviveFailover` |
| 2 | A node has pending challenges for one piece that it holds and one that it lost. | It stays contained, and fails the second. | `TestAnsweringOnePendingChallengeDoesNotExemptAnother` |
| 3 | A wiped node asks to exit and returns only errors. | It is disqualified, not exited, and its pieces are rebuilt. | `TestExitDoesNotEndPendingChallenges`, `TestExitOfWipedNodeEndsInDisqualification` |
| 4 | A node loses only its newest pieces, or damages only last shares. | Sampling finds both at the predicted rate. | `TestPartialLossLeadsToDisqualification`, `TestDrawsFollowTheWeighting`, `TestCheatersAreDetectedWithinTheTargets`, `TestAuditsDisqualifyCheatersAndNoHonestNode` |
| 5 | A challenged piece is deleted, replaced or collected before the verdict. | The challenge is void. A change to another slot excuses nothing. | `TestChallengeForARemovedPieceIsVoid`, `TestOnlyDeletionExemptsAFailedChallenge`, `TestFiltersAreWithheld`, `TestCollectionBetweenSamplingAndVerdictCostsNoReputation` |
| 6 | The leader crashes while it records a failed audit. | One failure counts, and the slot is marked lost. | `TestFailureCountsOnceAcrossACrash` |
| 7 | An honest node's disk hangs for hours. | It gets no uploads, then answers its pending challenges without penalty. | `TestNodeWithAHungDiskRecoversWithoutPenalty` |
| 8 | Workers are down, or cannot reach most nodes. | An alert fires, nobody is penalised, and the audits run later. | `TestDisconnectedWorkerPenalizesNobody`, `TestPendingChallengesDoNotAgeWithoutWorkers`, `TestAuditsPenalizeNobodyInOutages` |
| 9 | A connection breaks after the node accepted a request. | The retry succeeds at no cost in reputation. | `TestCallIsRetriedOnceAfterNodeAcceptedIt`, `TestConnectionLossAfterAcceptedRequestCostsNoReputation` |
| 10 | An uploader stores an inconsistent codeword or a false length, or nodes collude. | No honest node is blamed, and repair writes no wrong piece. | `TestInconsistentUploadBlamesNoNode`, `TestInconsistentUploadIsFlaggedAndBlamesNoNode`, `TestCommitRejectsAlteredRequests`, `TestColludingNodesCannotFrameHonestOnes` |
| 11 | A repair commits late, after an audit, another repair or a delete. | It restores nothing removed and drops no good piece. | `TestStaleCommitChangesNothing`, `TestStaleSlotChangesMatchTheModel`, `TestPausedRepairCannotCommitAfterItsDeadlineOrADeletion`, `TestRepairNeverRevivesDeletedOrOverwrittenObjects` |
| 12 | A commit or delete is replayed after a later write. | The later write remains. | `TestDelayedAndReplayedWritesMatchTheModel`, `TestReplayAtTheDeadlineDoesNotReviveAnObject`, `TestReplayedCommitAndDeleteLeaveTheLaterWrite`, `TestRetriedWritesLeaveTheLaterWrite` |
| 13 | A collection pass fails midway, or overlaps uploads and repairs. | No live piece is trashed. | `TestFailedPassSendsNothing`, `TestPassCanceledBetweenRangesSendsNothing`, `TestGCKeepsPiecesOfUploadsAndRepairsInProgress` |
| 14 | A live piece is in the trash. | It is served, and not purged. | `TestListedPieceLeavesTheTrash`, `TestRestoreFromOldBackup` |
| 15 | The cluster starts cold, with late nodes and coordinators. | Nothing is deleted, marked lost or penalised. | `TestColdStartWithLateCoordinatorsDeletesNothing`, `TestAuditsPenalizeNobodyInOutages` |
| 16 | A node exits with missing pieces, during uploads and a restart. | It exits after the last replacement, or is reported as blocked. | `TestExitCompletesThroughRestartsAndUploads`, `TestExitIsBlockedUntilThereIsASpareNode` |
| 17 | A node's disk fills during a put. | No receipt covers a partial piece. Reads, restart and compaction work. | `TestDiskFillsDuringPut`, `TestFullStoreCompactsWithinItsAllocation`, `TestCompactionCopyFailsWithThePutThatSupersedesIt`, `TestFullDisksAndPowerLossLoseNoReceiptedPiece` |
| 18 | A node loses power, or its index is damaged. | It starts unaided with every receipted piece. | `TestAcknowledgedPiecesSurviveCrashes`, `TestDamagedDerivedFilesLoseNoPiece`, `TestReceiptedPiecesSurviveKilledProcess` |
| 19 | A wall clock is wrong by hours or jumps by a month. | No audit fails, and nothing is collected early. | `TestClockJumpsPenaliseNobodyAndCollectNothingEarly`, `TestOrdersExpireByControlTime` |
| 20 | Metadata is restored from an old backup. | Garbage collection, verdicts and pay are paused, identifiers are not reused, and lost objects are listed. | `TestRestoreFromOldBackup`, `TestRestoreVoidsOpenChallengesAndFreezesVerdicts` |
| 21 | An S3 body is damaged or cut short, in any signing and checksum mode. | The request gets a 4xx status and stores no object. | `TestGateway`: `DamagedBodyStoresNoObject`, `TruncatedBodyStoresNoObject` |
| 22 | A batch delete has only a CRC header or only `Content-MD5`. | Both work. A wrong checksum deletes nothing. | `TestGateway`: `BatchDeleteVerifiesEitherChecksum` |
