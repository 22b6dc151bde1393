# Changing replicated commands safely

## Decision

`internal/model/feature/version1.txt` records every field, enum value and setting default that the commands of a299222 can
contain. Whatever it lacks belongs to the latest version. A leader refuses to propose what its group's version lacks, and a
replica stops at an entry with anything that it does not know. Changed effects still need a branch on the entry's version.
A recorded log guards those.

## Problem

An unknown command was an ordinary rejection, and protobuf skips unknown fields. The first new field would have made the
replicas of two releases diverge without a sign. No state machine read the feature version, and the upgrade test ran one build
under two names.

## Options

| Option | Verdict |
|---|---|
| A version check at each proposer | One omission corrupts a replica |
| An annotation on each new field, checked against a recorded list | The list alone has the same information, and nobody can forget to write nothing |
| Compare the decoded size with the entry's size | It needs no reflection, but misses enum values |
| Walk the populated fields by reflection, before the proposal and at apply | Chosen. It took 4, 5 and 19 µs for an object commit on a loaded machine: at 5 µs, 2% of a core per replica at 4,000 uploads a second |

## What the first design got wrong

- **Stopping at version 1 too.** a299222 proposes `admin set` with a misspelt name and rejects it at apply, and it passes on the
  unknown fields of a newer client. One typing error during an upgrade would have stopped every upgraded replica for good. At
  version 1 a replica therefore does what that release does: newer fields become unknown fields, and newer settings are rejected.
- **Defaults are effects.** Apply reads settings, so a changed default changes an old entry's result. At version 1 apply sees
  the recorded defaults.
- **Settings leave the coordinators.** A worker of a299222 refuses a fleet view with an unknown setting, so the first new
  setting would have frozen it. Each call now states its version in the gRPC user agent, which also covers the leases
  without a field in each request, and the view omits newer settings.

## Tests

- The log has 281 entries of three groups, from real processes of a299222 with a patch that hashes the whole store after each
  entry. A hash per entry names the command that diverged. It covers joins, audits, a disqualification, an exit, repair,
  multipart uploads, a bucket deletion and the ledger.
- A second log has 798 entries of five groups, from the same patched coordinator beside two upgraded ones that led the control
  group and some shards. The worker, the gateway and 98 nodes were of a299222. It adds multi-segment streams and their deletion, an
  outage of three regions, and a recovery override. It was recorded from a `dev up` cluster, and has no script.
- The first run left a cluster of 44 nodes and a backup, 0.7 MB in all. These two tests need no history.
- The rolling upgrade builds a299222 from history. On a shared machine no request failed in two runs, of 1,605 and 1,336. The slowest took
  879 ms while coordinators restarted, and 288 ms while nodes did.

## Version 2

`version2.txt` lists every message and enum that is reachable from the eight command types of 7556186, and its settings.
`test/deployment/testdata/record.sh 2` recorded its cluster, backup and log. That script reaches few of the newer effects, so 16 more logs in
`version2/scenarios` come from the end-to-end tests of 7556186, run with the same patch: the longest log of each cluster, without the
entries that a restarted coordinator applied again.

## Version 3

`version3.txt` was generated in the same way from ad2f78fe, and `record.sh 3` recorded its cluster, backup and log.
That log covers 1,459 basic blocks of the coordinator and the model. Of the logs of 48 end-to-end tests, `version3/scenarios` has the 12
that added the most blocks per byte, which raises the count to 1,710.

## Version 4

`version4.txt` and `record.sh 4` are of 5da6c0df. The stored cluster adds versions, locks, a lifecycle rule, keys that the customer issued, and the archive of
a continuous backup.

End-to-end tests alone miss most rejections and rare branches, so the scenarios also come from that commit's unit tests, with the same hash after each
entry of `replicationtest.Group`. Of 753 logs that replay from an empty store, `version4/scenarios` has the 101 that a greedy choice by new basic blocks per byte
needed to cover all 2,767 blocks that any of them reaches. They have 6,708 entries, and include samples, deferred pay, rewraps and expiries.

The replay also applies each entry on a state machine that has just loaded the store, which finds state that lives only in memory.

## For the next version

Add `version5.txt` with the same three kinds of line, list it in `releasedSchemas`, raise `feature.Latest`, and record a new log.
