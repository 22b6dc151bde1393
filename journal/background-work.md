# Collection, backup, restore and audits at a billion segments

**Decision.** Each runs on all coordinators or cores at once, and keeps the shards or coordinators that it has completed. The budgets of collection and audits grow with the cluster.

## The problem

From measurements at a few million segments, a billion would have meant a collection cycle every 44 h, a backup of 80 minutes and a restore of 4.8 h. Each was one serial loop that
started again after any failure. The audit limit of 10 MB/s gave 60,000 nodes 66% of their challenges.

## Collection

The control leader runs one pass at a time on each coordinator, and `gc.cpu_budget` is per coordinator. Starting all 128 calls at once would have been shorter code, but those that wait for
their coordinator would hold its admission permits and use up their timeout.

A shard's leader already keeps its last pass, so a new control leader just asks again, and gets a pass that no cycle has announced. No progress is replicated. `gc run` builds anew,
because its caller expects the deletions before it to count.

One shard of 8 million segments on 50,000 nodes took 158 s, on 4 overloaded cores. That is an upper bound, and at 32 coordinators it means a cycle of 11 minutes, which the budget allows
every 3.7 h. So the cycle is daily.

## Backup

A backup is one instant of all groups, held as views on the leaders. Each leader now serves four dumps at once. Resuming is the hard part, because a failed leader takes its views with it.

| Option | Verdict |
|---|---|
| Dump the missing shards from a later instant | Loses the consistent cut, which the restore of buckets relies on |
| Keep the views for a while after a connection ends | Covers the caller's failure, but not a coordinator's, and pins tables with no owner |
| Archive the log, and roll every shard forward | That is a continuous backup, and far more code |
| Followers open views during the same pause | Chosen. No command commits during the pause, so a follower at the leader's index or beyond has the same rows. It costs a second round trip of pause, and up to 300 ms if a follower is frozen |

The command itself did not resume at first: if it is killed, its views end. It now [advances its complete dumps](continuous-backup.md#resuming-a-full-backup).

With 3 million segments, three coordinators and the command on 4 shared cores, in memory-backed files, 2.0 GB took 11.6, 10.3 and 12.2 s with the command of 4f7bc215, and 6.6, 6.1 and 6.1 s now. With one
coordinator killed after 0.8 s, the same snapshot was complete after 8.4 s. The command takes 4.2 CPU-seconds a gigabyte, so 670 GB in 15 minutes needs 3 cores and 750 MB/s into its disk.

## Restore

Dumps are verified and groups are staged on all cores, for three coordinators at a time. Every coordinator must get the same start time and incarnation, so the output records the wall time
of the first attempt and a digest of the initial state. A repetition within 2 h keeps the complete coordinators. Letting each coordinator's host restore its own replicas would spare one machine
2 TB of disk and the copies; it was not built.

That backup became 5.9 GB of replicas in 21.1, 22.6 and 19.9 s before, and in 7.1, 9.8 and 8.2 s now, with the same 23 CPU-seconds on 4 cores. A billion segments would take 7,700 CPU-seconds, so the
disk decides: 30 minutes needs 1.1 GB/s. With only three coordinators all are in progress at once, so an interruption keeps nothing.

## Audits

`audit.bandwidth_limit` is now that of 20,000 nodes, and grows in proportion above. A limit per node would be the cleaner setting, but would change the traffic of every smaller cluster. With
50,000 simulated nodes, one worker issued 2,682 and 2,951 challenges a second, where the coverage needs 2,604. One worker's rounds end at 4,096 a second, or about 70,000 nodes. The budget
of piece challenges does not grow yet.
