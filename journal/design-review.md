# Design review

**Decision.** Each piece of logic exists once, and `test/imports` checks the direction of the dependencies. Packages have since been
[grouped by process](../docs/development.md#directories), and the collector's settings are now in `processlimit`. The names below are
the old ones.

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
