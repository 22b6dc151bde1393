# Object lock

**Decision.** A version's row holds its lock, and apply refuses to destroy the row. A retention has two ends, a date and a point in the shard's
*elapsed time*, and both must pass. A summary row per bucket and shard lets apply refuse an account's purge without a scan.

## Problem

The narrowest key that could run restic deleted its repository and its bucket, and kopia could not create a repository with retention. A check in
the gateway would not do: the Go client bypasses the gateway, and versitygw's checks are not atomic, skip a legal hold once a retention has expired,
and let every key bypass governance. They stay off.

## What decides

The row alone. The bucket's configuration decides only whether a lock may be set. S3 forbids suspending the versioning of a bucket with object lock,
but an override of the control group can lose that fact, after which a put would replace a locked null version. So every write that destroys a
version checks its row, also on paths that a correct control group never reaches.

The lock travels inside `Attributes`. A coordinator of ad2f78fe ignores a new field of a request, and would store the object unlocked and report
success. It refuses unknown fields of that message. The multipart row and the rule that listings omit attributes then needed no change.

## Time

| Clock | Why it does not suffice alone |
|---|---|
| The majority's wall clock | A coordinator that has just started, or a cluster of one, has only its own. One wrong NTP source moves all of them. |
| The shard's time | It does not say which date it is, and a restore or an override moves it to one machine's wall clock. |
| **Both, the second without its jumps** | Chosen. |

When a retention is set, its end in elapsed time is the present one plus the distance to its date. An extension never lowers that end. Otherwise a
clock that is a year ahead could turn "until next month" into "for one more second".

The size of a jump is the time of the first command after it minus a *checkpoint*, which any command renews every 10 s, and an idle shard's leader every
10 minutes. The exact size is known only to the replication layer, since ticks do not reach a state machine. Passing it up would have changed the
stored applied state and the backups. The checkpoint overestimates, which delays the end of a retention by at most its age.

The row lists every jump instead of their sum, because [lifecycle rules](lifecycle.md) convert the creation times of objects that have no elapsed time.

What remains: if a majority's clocks are ahead both when a retention is set and when the version is deleted, it ends early by the smaller error.

## Deleting an account

| Option | Result |
|---|---|
| Purge the unlocked versions and skip the others | The keys are revoked by then, so nobody could read what remains or release a hold. It also needs a cursor in apply. |
| Purge everything, as Amazon does 90 days after an account is closed | One admin certificate would defeat every lock. |
| **Keep the whole account restorable while any lock binds** | Chosen. |

The control leader asks the shards before it proposes the purge, and otherwise moves `purge_at`. That check is only a courtesy: each shard also rejects
the removal. Its summary has the latest end of a compliance retention and the number of holds. Both are exact, since such a retention never shrinks
and a held version is never destroyed. Governance is left out: a bypass could not lower the maximum, so one test object locked for a century would
block the purge for ever, and the operator can issue a bypassing key anyway.

A shard that has locked versions of a bucket which the control group has lost seals them and tries again every 10 s.

## Bursts of extensions

An extension is a ticket and one log entry, and rewrites one row in place, so no quota applies. It could skip the ticket, being idempotent, but
without a version ID a delayed one would lock a later version for good. A million took 247 s, or 4,043 a second, which is
nine tenths of the rate of empty puts in [the same run](lifecycle.md#measurements).

## Cost in an unversioned bucket

A write gains a few comparisons of its key's scope, and a read one lookup of its bucket. In three alternating runs on one busy core, applying a commit
took 40.6 to 42.6 µs before and 40.5 to 46.1 µs after, with equal allocations (`BenchmarkApply`). The handlers of a begin, an upload and a get were
no slower (`BenchmarkHandlers`), but their runs vary by a third.

## Differences between test suites

- versitygw's cleanup sends an empty `versionId`, which Amazon and the gateway refuse, because an unset variable must not lock the current version.
  The test removes it in a proxy. Eleven of its tests expect object lock without versioning, which Amazon does not have.
- A default of 0 days is `InvalidArgument`, as versitygw has it. Ceph answers `InvalidRetentionPeriod`.
- The encryption of a new bucket is reported as `AES256`, as Amazon has done since 2023. Ceph expects no configuration.
- A 404 for a key without a delete marker has no `x-amz-delete-marker`, as Amazon documents. Ceph expects `false`.
- A form policy's operators may have any case, and `["starts-with", "$field", ""]` also allows the absence of the field. Ceph's suite expects both
  of Amazon, and versitygw's evaluator refuses both, so the gateway normalizes the policy and the fields first.
- Owners have their account's name as `DisplayName`. It was empty in three calls and absent in five, and Ceph's suite compares it between calls.
- Ceph's cleanup deletes with the governance bypass, and waits at most 60 s for a retention. Its lock tests set retentions of years, so it needs a key
  with `bypass-governance`. Otherwise one remaining bucket fails the setup of every later test.

## Fault test

Three clients put, lock, extend, delete and list the versions of five keys during every run, and a lifecycle rule with a day of 2 s expires those of two.
A lock is checked against the harness's own clock, which no fault moves.
The check was itself tested once with a build whose retention ends 3 s early: seed 2 reported 34 violations of `locked_version` in 973 checks.
