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

### Beside repair

`BenchmarkRepairDuringExpiries` pauses and resumes the rules in alternating windows, while a customer writes and a backlog of small segments is repaired. Three coordinators, 91 nodes,
the worker and the client shared 2 cores of a busy machine. The table has medians, and the ranges of the windows.

| Load | Rules | Expiries a second | Repairs a second | p50 | p99 |
|---|---|---|---|---|---|
| 250,000 due, no repair, 10 windows each | Paused | 0 | | 2.2 ms (1.8 to 3.0) | 11 ms (5 to 22) |
| | Running | 6,257 | | 2.5 ms (2.1 to 2.9) | 18 ms (13 to 23) |
| 100,000 and 300,000 due, saturated by repair, 7 windows each | Paused | 0 | 1,346 (653 to 3,500) | 6.3 ms (3.0 to 224) | 133 ms (65 to 383) |
| | Running | 622 | 1,433 (893 to 2,635) | 14 ms (5.7 to 30) | 298 ms (189 to 630) |
| 1,000,000 due, saturated by repair, one window each | Paused | 0 | 1,884 | 6.4 ms | 179 ms |
| | Running | 1,690 | 1,695 | 4.5 ms | 92 ms |

An expiry costs the three coordinators 45 µs together. When repair takes the cores, the rules slow to a tenth by themselves, and no loss of repair's rate shows beside its variation.

The second pair suggested that expiries double customers' latency on saturated cores. So the commit "Slow the lifecycle rules while segments are injured" made the pauses ten
times as long during repair. Two of its three running windows then had no expiry at all, and still a p99 of 319 and 438 ms. So the rate of expiries does not explain that
latency, and the change was reverted. The bursts of repair may align with the windows; the cause was not isolated.
