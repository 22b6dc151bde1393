# Lifecycle rules

**Decision.** The control group stores the rules. Each coordinator scans the shards that it leads, once a day and after a change, in steps that take a
tenth of its time. It proposes the expiries in batches, and apply checks each target again.

## Problem

With versioning, noncurrent versions are charged until someone deletes them. A rule can make millions of objects due at one instant, and that must
delay neither repair nor customers.

## Finding what is due

| Option | Cost |
|---|---|
| A timer per object, set at its commit | A row for every write. Rules apply to existing objects too, so each change of a rule or a tag needs a scan anyway. |
| A scan inside apply | Every replica pays for it, and it delays the shard's writes. |
| **A scan by the leader, with conditions in apply** | Chosen. Ages end at midnight, so one pass a day finds everything. |

Only the chosen design was built. The pass stores nothing, so a new leader repeats it. One read serves many buckets: with a quorum round of 30 ms for
each of 60,000 buckets in each of 43 shards, a pass would otherwise take days. Rules are not copied to the shards, where 1,000 of them would also
travel with each write.

## What apply checks

- The configuration's revision. A change of the rules raises it and is published like versioning, so no earlier rule deletes after the call returns.
- That the version is the same and has had no update, which covers its tags.
- That it is still current, or noncurrent, or the only version. Removing a delete marker that has older versions would make one of them current.
- Its lock.

- For a noncurrent version, that no customer has removed a version of its key since the scan began to read them.

The last check was missing at first, on the [wrong argument](bugs/lifecycle-1-expiry-after-a-rollback.md) that the result equals the expiry running first.
Neither delete markers nor versions that the same pass expires count as newer noncurrent versions, which keeps more.

## Pace

After each step the coordinator waits nine times as long as the step took, including its proposals. A fixed rate would need a setting, and would be
too high for an overloaded shard or too low for an idle one.

## Time and restores

An age needs [both clocks](object-lock.md#time). An object's shard time is its sequence number, or else the time in its mutation's ID, so objects of earlier
releases have one. A rule with a date also waits for the control time that corresponded to it when the rule was set.

A restore or an override pauses the rules, because the lost entries may have removed one or extended a retention. It does so only if some bucket has
rules. That needs no branch on the feature version, and raises no alert in a cluster that uses none.

## Parsing

`encoding/xml` ignores unknown elements and keeps the last of repeated ones, so `<Filter><prefix>logs/</prefix></Filter>` would have become a rule for the
whole bucket. The gateway encodes the parsed document again, and requires as many elements and texts as the request had. It also records the syntax
of each filter, because tools compare what they read with what they wrote.

## Measurements

`go test ./test/e2e -run '^$' -bench LocksAndLifecycle -benchtime 1x -protection.count N` expires N empty objects in 128 shards, while another
customer puts empty objects. Three coordinators, 42 nodes and the client shared 3 cores of a machine with a load average near 100.

| Pause | N | Expiries a second | p50 before, during, after | p99 before, during, after |
|---|---|---|---|---|
| 4 steps | 1,000,000 | 4,609 | 2.0, 3.0, 1.9 ms | 15, 39, 13 ms |
| **9 steps** | 200,000 | 3,626 | 2.1, 2.2, 2.1 ms | 12, 19, 12 ms |

The first guess of 4 overlooked that every replica applies the entries of all three leaders, so three fifths of these cores went to the rules.
That run also polled with a listing, which passed the deleted rows, so the second row shows both changes. Each is one run.

The effect on repair is not measured: in the one attempt, a backlog of 30,000 segments was repaired before the first window of expiries had ended.
