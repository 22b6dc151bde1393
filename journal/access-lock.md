# Revocations that a restore or an override loses

**Decision.** Whenever the control group loses entries, it locks access and replaces the order key. It then accepts only its nodes, the
coordinators of the recovery and one admin. That admin repeats the lost revocations with the ordinary commands, and unlocks.

## Problem

A backup lacks the revocations after it. The first fix copied each one to `revocations.toml` in the admin bundle, and the restore applied
the files that it found. It failed open in five ways:

- The provisioning API wrote no file.
- A missing file gave only a notice, and an outdated one nothing.
- A command that timed out after its commit wrote nothing.
- An override read no file.
- A rotation of the order key was undone unless some certificate was revoked too.

## Options

Only the first and the last were built.

| Option | Assessment |
|---|---|
| The caller keeps a file | See above. It needed a second implementation of every kind of revocation. |
| Each coordinator keeps a file | The usual cause of a restore destroys those disks. A surviving file cannot show that it is the latest, so the lock is still needed. |
| Nodes store an authenticated record | They outlive the coordinators. But a revocation would wait for heartbeats, a299222 nodes store nothing, and the restore would be locked until enough had answered. It could later shorten the operator's work. |
| Synchronous writes to an external store | A second system that must be available for every revocation, and is off by default. |
| **Lock until the operator confirms** | It needs no record and no code for each kind of revocation. It adds one step to the outage, and relies on the operator's records. |

No record can prove its own completeness after every replica is lost, so every option ends in a statement by the operator. The lock makes
that statement explicit. To support it, the `admin change` line of the process log now has the request.

## Details

- **Names, not issue times.** The lock lists the admitted certificates. A restore issues an admin whose name has the incarnation, so no lost
  entry can have revoked it. An override admits its caller: the remaining coordinators have [every acknowledged revocation](stolen-host.md#revocation) of an admin.
- **An override locks twice.** The state machine locks at the first command of a new recovery epoch, so an interrupted command line leaves
  nothing open, and until that command the replica counts as stale. The command line then adds the names. If it was interrupted
  before that, any admin can unlock, and a repeated command says so. It also covers an override
  with a quorum, which starts no epoch. An override of shards alone loses no revocation, and does not lock.
- **An error of its own.** "Permission denied" ended the fleet watcher of `faults`, as it would end a worker. Plain "unavailable" was retried
  for 15 to 30 s before it showed. `ACCESS_LOCKED` has that gRPC code, but the router returns it at once: S3 and the command line print it in 50 ms.
- **Nodes lack the new order key until their next heartbeat,** so `access unlock` waits for those, for up to 30 s from the lock.
- **Excluded coordinators are not waited for.** Each repeated revocation would otherwise take 40 s.
- Webhook deliveries wait too, since the lost entries may have replaced the URL.

## What remains

- A restore that reuses the name of a coordinator stolen after the backup admits the stolen certificate. That thief has the master key anyway.
- Two further limits were fixed later: [a replica that misses the unlock](bugs/operator-8-crash-after-unlock-restores-lock.md), and
  [an override in the middle of an upgrade](bugs/known-13-override-revives-revoked-key.md).
