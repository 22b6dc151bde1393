# Replica recovery

**Decision.** A restarted replica neither votes nor answers until a leader has committed an entry without it, or every other member has
reported its log. [Half of the voters suffice](partial-polls.md) once a group with a bare majority has demoted an unreachable one. An override now also starts a [cluster incarnation](cluster-incarnation.md). What this page says of an override's
epoch, time and tests was later replaced by [one order of histories](bugs/operator-5-excluded-coordinator-overwrites-override.md).

## Problem

Raft assumes that a disk never forgets. A replica restored from an old image has forgotten votes and acknowledged
entries, and cannot know it. If it votes with a lagging replica, committed entries disappear.

## Protocol

Every restarted replica is silent and polls the other members. One of two things ends that.

1. **Grant.** A leader proposes an entry after it receives the poll. The replica is silent, so the quorum excludes it,
   and any election that it voted in before the restart can no longer be won. The replica adopts the term with its vote
   spent, and votes once it has applied that entry. The grant carries the leader's match index. If the replica lacks
   that entry, it says so, and the leader removes it and adds a learner under a new ID.
2. **Complete poll.** Every other replica of the newest known configuration answers twice in a row, and none leads. The
   replica adopts the highest term and supports no log behind the best one reported by a voter.

These details came from reasoning about interleavings. The simulation has not been shown to need them:

- Two rounds. A follower can answer, then acknowledge an entry that the leader commits and loses in a crash before it
  answers itself. The second round sees that entry.
- A vote request leaves only after the candidate's term is synced, or a crash could hide the term from the poll.
- The transport drops a member's older stream once a newer one is open, so no acknowledgement outlives its sender.
- No entry follows a configuration entry until it is applied. Whoever stores a later entry then knows the
  configuration, and a poll needs only committed ones.
- A new replica ID is bound to one run of one process, so no ID starts from nothing twice.

## Simulation

A seed draws 3 or 5 replicas, up to 9 members, latencies, loss, duplication, stragglers of seconds, and a mixture of ten
faults for 60 virtual seconds. Fewer than half of the replicas have a wiped or rolled-back disk at once. A reference
state machine that never restarts checks entries, stores (byte for byte), reads, refusals, leaders per term and time.
Then the cluster must settle unaided. The simulation replaces Pebble and gRPC, which have their own tests.

The first 1,000 seeds had 73 failures.

| Failure | Cause | Fix |
|---|---|---|
| **Lost committed entry** (seed 27 at the time) | A replica that had been moved away deleted its data and answered polls as empty. A rolled-back replica and a lagging one then elected a leader in the old configuration. | Deletion leaves a tombstone with the newer configuration, and poll replies carry it. |
| No quorum after one wipe | An intact replica had been removed, so the wipe hit a group of two voters. The leader judged data loss from the position in a poll, which could be stale or unverifiable. | The replica judges, from the match index in the grant. |
| No quorum after a wipe and a crash of all members | A promotion was committed, but no disk knew, so the group fell back to two voters. | The commit index is synced when a configuration commits. The fault model also changed: a member counts as damaged until its voters have synced that, because a window of one sync remains. |
| Panic; unbounded apply queue | See [metadata-replication.md](metadata-replication.md). | |

After these fixes 5,000 seeds passed. After later changes to elections, balancing and truncation, fresh ranges of 12,000,
2,000 and 1,000 seeds passed. The 12,000 had 11.5 million acknowledged writes, 41,000 wipes and 43,000 rollbacks.
1,000 seeds passed with the real control, audit and shard state machines; the generator never completes a multipart
upload successfully.

## Does it detect anything?

Each mutation was run for 400 seeds.

| Mutation | Failing seeds |
|---|---|
| No passivity after a restart | 26 (25 lost entries, 1 with two leaders). A permanent test repeats this. |
| Poll only a majority | 33 (15 lost entries, 18 message storms or timeouts) |
| Ignore the best reported log | 35 lost entries |
| Acknowledge before the sync | 72 (68 lost entries) |
| Read without a quorum round | 320 stale reads |
| One poll round instead of two | **0**: the interleaving is too rare for these seeds |

The majority mutant first grew to 38 GB in a message storm. A run now fails at 2 million events.

## Time after an override

An override rolled a shard's time back with its entries. Reading the users of that time gave three effects; none was reproduced
end to end.

- **Revival.** A ticket that the lost entries had closed was valid again, and its deduplication record was gone. A delayed duplicate
  of its commit could undo a delete made after the override.
- **Loss.** If over `gc.trash_retention` was discarded, nodes may have purged the pieces of such a ticket. Its commit would be
  acknowledged, and honest holders would fail audits.
- Nodes ignored new filters until the time had caught up. That only delays collection.

An overridden shard now continues an hour past the later of its own time and the wall clock, as a restore continues from the wall
clock. Rejected: a fixed large jump, which expires every multipart upload; and the recovery epoch in each ticket, which covers
neither repair receipts nor filters, nor an override that has a quorum of old disks and so keeps its epoch. The control group is not
moved: a wrong clock there would pay for, and disqualify for, time that never passed.

A slow wall clock leaves only the hour. The new time is in memory until the new leader commits its first tick, so a crash of every
remaining member in those milliseconds needs the override to be repeated.

## Cost and open points

- With 3 replicas, a restart while another member is down stops the group. So does a cold start with a dead member, even
  if that is only a learner. `override-recovery` ends the wait.
- While a replica rejoins, its group has one voter fewer. Losing a second disk then needs the override.
- The override starts a new epoch, so a returning majority of the old configuration is replaced rather than elected. It
  cannot stop members that are cut off but running. It is covered by fixed scenarios, not by the random faults.
