# Design review

The packages were written in parallel, so the question was what had been written twice and which dependencies point the wrong way.
A line-based duplicate search found little outside generated code, because the copies had different names and shapes. Listing
function names, timer uses and the import graph found the rest. `deadcode -test` found one function. No function outside tests
exceeded 70 lines or a cognitive complexity of 30.

## Changed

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

## Left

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
