# A fleet epoch costs what it changes

**Decision.** Whatever must visit every node (the assessor, the selectors, the placement goals) is built in the background by `fleet.Derived`. A caller takes the last
result, unless the fleet has at most 512 nodes plus 8 for each changed one, or the settings differ. Whatever must be exact (the holder table, the comparisons of the checker) is
incremental, through `Table.AllDifferences`.

## The problem

After [incremental subnets](incremental-subnets.md), five changes of state a second still raised the p99 of uploads from 22 to 54 ms. Each epoch rebuilt the assessor, two
selectors, their subsets and the holder table, under mutexes for which uploads, leases and the apply loop waited. A profile of three coordinators with 20,000 nodes and `--churn 5`,
at 4,000 operations a second, had:

| Per epoch | Share of the CPU time with churn | During joins | Now |
|---|---|---|---|
| `compareAssessors`, once for each led shard | 6% | 8% | Skips shared pages, and runs only if a rank can have changed |
| `NewSelector`, for uploads and again for the shards' rules | 5% | 4% | In the background |
| `NewAssessor` | about 3% | 5% | In the background |
| Fleet deltas: a read and an entry in each of 128 shards | not separated | 7% to propose, and most of the 17% of apply | At most one a second in a large fleet; apply fell to 12% |

## Options

| Option | Verdict |
|---|---|
| Incremental selector and assessor | Rejected. Their pools, weights and goals depend on sums over the fleet, so each would need a second implementation that stays equal to the first. The latency is the same as that of a background build |
| Rebuild at most every 2 s | Callers still wait, less often, and the repair of a loss starts up to 2 s later |
| Build on first use, and return the old value meanwhile | After an idle hour the first upload would use a view of any age |
| Build in the background, and never wait | A command would not be followed by its effect, even in a small cluster, where a build takes microseconds |
| Build in the background, and wait only for a build in proportion to the change | Chosen. It lags by one build plus a pause of nine times that, at most 250 ms, beside a detection time of 30 s |

A lagging selector may choose a node that has just gone offline, as it did for the 30 s before. A lagging assessor may queue a segment needlessly, and the lease judges it again.
The goals in a fleet delta may be older than its nodes, so the maintainer sends them again within the epoch when they change.

A commit waits until its shard knows the last change of each holder. With deltas once a second, 1% of the uploads would meet a changed holder and pay for a delta, which is the p99.
Most changes concern only a node's space, which a commit ignores, so the holder table does not count them. A node that has just returned still costs its first uploads that round.

## Measurements

```
nimbara-lab coordinator --segments 300000 --uploads 1000 --downloads 3000 --skip-faults --duration 20s --churn 5
```

One run each, on 4 cores of a machine with a load average near 50, so only the ratios mean anything.

| | 4f7bc215 | 45d84edf |
|---|---|---|
| 20,000 nodes join, s | 78 | 46 |
| p99 of uploads; downloads, ms | 370; 268 | 111; 81 |

On an idle machine with 32 AMD EPYC cores, three alternating runs of `--segments 3000000 --uploads 6000 --downloads 18000 --churn 5 --skip-faults --duration 15s`:

| | 4f7bc215 | a8f6db47 | Target |
|---|---|---|---|
| 20,000 nodes join, s | 16.2, 12.8, 13.8 | 12.7, 12.5, 12.6 | 20 |
| p99 of uploads, ms | 18.4, 19.8, 20.0 | 18.4, 15.5, 15.4 | |
| p99 of all operations, ms | 13.0, 14.4, 14.2 | 13.2, 11.9, 11.8 | 10: missed |
| Longest upload, ms | 44, 36, 40 | 63, 63, 70 | |
| Coordinators' cores | 11.1, 11.3, 11.2 | 12.1, 12.2, 11.1 | 5: missed |
| Largest resident memory, GB | 5.3, 5.2, 5.2 | 5.7, 5.6, 6.0 | |

The gain is much smaller there. We had expected the 47 s of joins to be a cost of the fleet's size, but it was a lack of cores: 4f7bc215 already met the target on 32. The second commit also has the table of
[ranking from memory](ranking-from-memory.md), the listing index and the new placement, so its higher CPU time, memory and longest upload are not attributed.

Joins are linear: on those cores each 10,000 of 50,000 took 36 to 53 s, with no trend. A simulated join is three TLS handshakes, a log entry and a log line on each coordinator, and
the handshakes are now the largest part.
