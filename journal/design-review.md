# Design review

**Decision.** Each piece of logic exists once, and `test/imports` checks the direction of the dependencies. Packages have since been
[grouped by process](../docs/development.md#directories), and the collector's settings are now in `processlimit`. The first two reviews
use the old names.

The packages were written in parallel, so the question was what had been written twice and which dependencies point the wrong way.
A line-based duplicate search found little outside generated code, because the copies had different names and shapes. Listing
function names, timer uses and the import graph found the rest. `deadcode -test` found one function. No function outside tests
exceeded 70 lines or a cognitive complexity of 30.

## First review: changed

| Finding | Change |
|---|---|
| Most callers of `router.Call` wrote the same closure around one stub method | `router.CallMethod` |
| Sleeps and ticker loops under six names, and many more inline | `poll.SleepFor`, `RunAtEachTick`, `RunNowAndAtEachTick`. One difference: if the timer and the cancellation are both ready, cancellation now always wins |
| Four HKDF derivations, with their labels in four packages | `masterkey`, with a test that pins the subkeys against an independent HKDF |
| `dashboard` imported `cli/nodeadmin` for the audit record | `admin.NodeAudit` and its two calls |
| `cli/admincmd` was both a set of commands and the library of the others; `inspect` repeated its connection set-up | `cli/adminaction`, and the table writer in `cli` |
| Two AWS SDK clients in the lab | `s3client.NewSDKClient` |
| `requireNoError` under five names | `testcheck.RequireNoError` |
| `MarkPieceLost` and `TagRepair` had no user | Removed |
| Metaphors: a `turn` for a lock, `census`, `note`, `HeardAt` | Renamed |

One mistake: renaming an embedded field broke a dashboard template for one commit. `go vet` does not read templates.

## First review: left

- The three per-shard fan-outs (`audit`, `checker`, `controlapi`). They need all errors by shard, partial results, and the
  first error, so one function would take a mode.
- The tests' `WaitUntil` variants. Their timeouts and failure reports differ, and merging them would lengthen some timeouts.
  `coordinatoradmin.waitUntil` repeats `poll.WaitUntil`, but prints another message.
- `GetObject` and `HeadObject` in the gateway fill the same fields of two unrelated SDK types.
- `mixBits` in `bloom` and `placement`. The first is part of a wire format, and the second must stay free to change.
- `admin` imports `checker` only for `FetchReports`. Both are in one program, so the cost is compile time.
- The command packages are named in three styles (`devcmd`, `gcadmin`, `inspect`).
- `coordinatorbench.Session` resembles `testbed.Session`, and the lab's commands each declare `--json`.
- "calm", "debt" and "brake" appear in JSON output, protobuf fields or metric names, so they keep their names.

## Second review

It followed the parallel work on speed and overload. The line-based search again found only import blocks, flag declarations and
generated code. `deadcode` missed two methods that only tests call, because it keeps the exported methods of a type that reflection
can reach. Counting the uses of each identifier outside tests found them. No test lacked an assertion, and the sleeps outside virtual
time only pace a load or a polling loop.

| Finding | Change |
|---|---|
| `Key.VerifyReceipts` called its callback for invalid receipts, and `Keys.VerifyReceipts` for valid ones | `VisitInvalidReceipts` and `VisitValidReceipts` |
| The gateway and the coordinator each had an overload queue | One `overload.Gate`. This changes behavior: the gateway now detects overload by its last refusal, and the coordinator's permits have a lease |
| `membudget`, which the client library imports, also set the memory limit of the process | Package `memorylimit` |
| `admission` imported the control state machine for one function | `fleet.GetSubnet` |
| Only the node's imports had a test | `test/imports` has five rules |
| The fault checker repeated the paging loop of `verify` | `verify.ScanShard` |
| The batch HMAC had a file per key schedule, each with the pad bytes | One file |
| `Pool.Probe` and `OwesAudit` had only tests as callers | Removed |
| The pool's eviction file held its timeouts; `exchange.go` held the planning of transfers; `components.go` held the state machines | Split |
| No fuzz test reached the parsers of IDs, upload IDs and segment descriptions | Three fuzz tests. 8 s of each found nothing |
| "Slot" also meant a unit of the gateway's and the dialer's semaphores | "Permit", as in `overload.Gate` |
| `survey`, `turn`, `stranger`, and a benchmark's `fleet` that was not package `fleet` | Renamed |
| The role test had failed since `UploadRing` was added, because its table lacked that service. It is skipped under `-short` | Listed for gateways |

Left:

- The garbage collector settings of the coordinator, the worker and the node. They share only the test for `GOGC`.
- The two `computeMACs` functions in `order`, which share only the hashing of one set of lanes. One hashes its key once and the other once per 16 items, and they end a batch differently.
- The CPU feature tests of the three kernels. Each is one line and names different instructions.
- `objectapi` imports `controlapi` for the types `Access` and `Identity`, and `admission` imports `router` for
  the limits that both ends of a connection share.
- `merkle.HashLeaf`, `peerauth.WithPeer`, `storagenode.LoadNodeID` and `Budget.GetReservedSize` serve only tests. The first is the
  reference of the batch hash, and the others need unexported state from another package.
- Parsers without a fuzz test that only wrap one library call: `NAME=ADDRESS` and `HOST:PORT` arguments, and the lab's flag values.
  The floor benchmark's request header has none either; only its parent process can send one.

## Third review

It followed the changes to 1,484 files since `a299222`, and consisted of reading the code of the coordinator, the node, the worker,
the gateway, the client and the RPC packages. It omitted `coding`, `auth`, `operator`, `lab`, the replication transport, most of the
replication storage, and the audit's schedule, samples and service scores. It found no data race, no leak, no apply path that reads
outside the log, and no ungated change to a version 1 command.

| Finding | Change |
|---|---|
| Repair's load balancer had its own index of alternative targets, without placement's rules. In two tests, 889 of 1,000 pieces went to nodes that had only their repair reserve left, or to one subnet of 90 nodes | `placement.Selector.DrawPeer`. Now 0, and about 100 |
| A batch of apply tasks was bounded only in bytes. A sweep has a few bytes and takes milliseconds, so the sweeps of all shards ran on one goroutine, and uploads waited for them | After 2 ms the rest of a batch runs in parallel. See below |
| Of five passes over a shard's rows, only the checker's yielded to requests, and one ignored cancellation | `Yielder.CountRow`. Beside 43 concurrent counts of 700,000 rows on 8 processors, the longest loopback round trip fell from 7–14 ms to 3–5 ms. The counts take 5 to 10% longer. A probe that used timers showed no difference |
| The import rule for `coding` and `placement` named paths from before the packages were grouped, so an import of the key-value store passed | Current paths |
| Two node facts had fixed bits in another file, where the next `iota` value would have collided with them | One list, and a test that pins the bits. All 16 are in use |
| Six lookups of a shard's group, four loops over the led shards, and four empty reads | `replication.GetShardGroup`, `RunWhileShardLeader` and `ConfirmLeadership` |
| The orders of downloads and of audits need equal lifetimes, and had one constant each | `order.TransferLifetime` |
| The manual said that some node states earn nothing, but the ledger pays for traffic in every state | Corrected, in the notices to owners too |
| Over 400 assignments of several values, and over 250 assignments inside conditions | Split by a type-checked rewrite of the syntax tree |
| Receivers named `current`, "debt" for a pending challenge, and a boolean mode of `editReputation` | Renamed |

The apply batches were measured on one host with 128 shards, in three alternating runs of 3 s on a loaded machine. Some shards
applied a stand-in for a sweep continuously, and 64 others received a small write every millisecond.

| Stand-in | Batches | Sweeps a second | Median write | p99 write |
|---|---|---|---|---|
| 64 shards, each blocks for 3 ms | By size | 450–670 | 2 ms | 94–183 ms |
| | By size and time | 6,200–6,500 | 5–6 ms | 9–27 ms |
| 6 shards, each computes for 3 ms | By size | 300–360 | 2 ms | 22–46 ms |
| | By size and time | 840–910 | 5 ms | 8–32 ms |

The median rises, probably because more batches now start with a sweep. The CPU cost of a saturated coordinator was not measured again.

### Line length

`golines` runs once, and is not part of `make lint`. It breaks only argument lists and literals, so it reads badly wherever the
line needed a named variable instead. Of 2,617 lines over 120 columns:

| Method | Remaining | Added lines | Bad breaks |
|---|---|---|---|
| `golines` at 140 columns | 1,905 | Not counted | Not counted |
| `golines` at 120 columns | Not counted | 10,400 | 179 inside conditions, 95 in chained calls |
| The rewrite above, then `golines` at 120 | Not counted | 8,600 | 47 such as `) >= f(` |
| The same, then joining argument lists again | 223 | 5,300 | Not counted |

Shortening comments, reformatting tags and splitting at dots were off. No other formatter was tried.

### Left

- The gateway reads the unexported field `app` of versitygw by reflection, although the design forbids using a dependency's
  internals. Version 1.8.0 has no accessor. The version is pinned, and the gateway checks the field when it starts.
- Three mechanisms put a process on probation (`replication/fitness`, `worker/fitness`, `gateway/readiness`), three dial a sample of
  nodes, and about eight double a delay. Their inputs and policies differ, and each doubling is one line. Two packages are named
  `fitness` and two `schedule`.
- A coordinator now accepts calls in three framings: gRPC, batches on a gRPC stream, and serial connections for heartbeats. They share
  one interceptor chain, and the last two exist to [save CPU time](coordinator-cost.md).
- The gateway has two routers, its own and its client's. Its link reports measure the first, and object requests use the second.
- `transfer.WithPieceCount` serves only the lab, and passes through the client in a context.
- `AdmitUpload` polls, and is not fair between accounts. It waits only on a very slow uplink.
- A wall clock that steps back across the start of a month also closes a ledger period.
- The balancer's surplus is per node, so a subnet with many idle nodes still wins more ties: 311 of 1,000 pieces in the test
  above, when the surpluses were kept.
- "Owed" and "mass silence" remain in released JSON, protobuf and metric names. About 900 methods have a one-letter receiver.
