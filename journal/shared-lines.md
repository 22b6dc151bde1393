# Honest nodes on slow, shared lines

**Decision.** Background responses may yield down to 24 KiB/s, and the service score accepts 4 kB/s of them. A piece challenge that is only slow is repeated at a random time, and a served one
withdraws it. The first timeout of an audit contains no node whose link carries the cluster's other reads.

## Problem

On `storm --links home`, 1 to 3 of 119 honest nodes were contained in most runs, and nodes that shared a line of 2 Mbit/s could end unserving. A trace of every call, and of each line's queue
twice a second, showed one loop with four links. In the traced runs, three nodes shared 116 kB/s.

1. Each node's pacer sent at least 72 KiB/s, so the three kept the line's queue full.
2. A node was *loaded*, which excuses timeouts, only from 64 kB/s of completed reads. Each got 39 kB/s, and canceled reads counted as nothing. So repair's timeouts counted against it.
3. That caused piece challenges, to which background responses yield. The challenges thus caused more timeouts of repair, also for two nodes on 140 kB/s.
4. The challenges of the three nodes ran at once, missed the minimum rate, and were repeated at once. Audits waited 2 to 4 s behind them.

The fourth link needs no repair. In the simulator with the default settings, an outage of 25 s of a line with three nodes made them unserving in 50 of 50 trials, at 106 and at 150 kB/s.

## Options

| Option | Verdict |
|---|---|
| Pace piece challenges, so that audits pass them | Not built. It shortens the audits' wait, but the challenges would still fail, and a node could tell them from downloads by their priority |
| One challenge at a time in each subnet | Not built. Nodes that share a bottleneck need not share an address, and it would delay the verdicts on a cheater with many nodes |
| A lower `service.minimum_rate` | Rejected. It is what a customer's download needs from each of 29 holders |
| Ignore a background read whose connection made progress | Rejected. It does not cover "busy" at a second worker, and a node could stall chosen ranges without an extended challenge |
| **Count received background bytes as load, at a sixteenth of the rate** | Chosen. It excuses only real reads of workers, and the node must still serve an extended challenge every 5 minutes |
| **Random idle times, and withdrawal** | Chosen. It needs no knowledge of who shares a line. A node that has served once leaves the line to the others |

## What each change gained

| Change | Measurement | Before | After |
|---|---|---|---|
| The floor of 24 KiB/s | Three pacers on a simulated line of 0.85 Mbit/s: median wait; 99th percentile | 513; 899 ms | 25; 180 ms |
| Background load | Simulated node that sends 8 kB/s to repair while its reads time out | Unserving | Serving. At 2 kB/s it is still unserving |
| Idle times of one duration, and withdrawal | Trials with a verdict, for three nodes on 106 kB/s | 50 of 50 | 1 of 50 |
| Eight durations after a served challenge | The same | 1 of 50 | 2 of 1,000, and none at 150 kB/s |
| The three together | Highest score in a storm of 60 segments on `home`, of the limit of 12; contained nodes. One run each | 11.1; 1 | 4.2; 0 |

## Result

These are three runs each on 8 cores of an otherwise idle machine, with the command of [Performance](../docs/performance.md#repair-on-home-links). The second column has another draw of the lines in each run.

| `--links home` | Seed 1 | Other seeds |
|---|---|---|
| Honest nodes contained or unserving | 0, 0, 0 | 0, 0, 0 |
| Read p50 over its baseline | 1.80, 1.97, 1.97 | 1.67, 1.53, 1.50 |
| Read p95 | 1.84, 1.77, 1.78 | 1.57, 1.81, 1.48 |
| Read p99 | 2.88, 2.21, 1.97 | 1.70, 2.15, 1.86 |
| Time to safe, s | 35.6, 41.9, 34.9 | 31.2, 33.9, 25.5 |

On `--links random`, one node was contained in each of three runs. That profile takes links down for up to 6 s, against the local `audit.timeout` of 4 s. In a fourth, traced run, the node's link was down for 5.5 s before repair began.

## The cost for detection

A slow challenge counts for two intervals, which pays for its idle time. The simulated node that trickles at 50 kB/s is unserving 364 s after its failed read in the median and 448 s at the 99th percentile,
against 411 and 460 s. The other four selective behaviors have identical times.

A first version also gave the long idle time to a served piece that was too small to show anything. That raised the 99th percentile to 771 s.

## Limits

- A node can serve the first range of most challenges and [every seventh challenge whole](bugs/shared-lines-1-served-piece-withdraws-stalls.md). Its real reads have their own score, from which nothing is withdrawn.
- A node that serves everything else can limit repair that is not urgent to 4 kB/s. Reports have no priorities, so those bytes also excuse the timeouts of urgent reads.
- A node that sends to repair and stalls audits is contained one retry later, which is 45 s. With several workers that was already so.
- A change of the control leader makes the slow challenges so far final. They then decay like other failures.
- Seven slow challenges in a row can still be an accident, as in those 2 of 1,000 trials. The node's pay is then deferred, and released when it recovers.
