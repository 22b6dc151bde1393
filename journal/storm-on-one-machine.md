# The full fleet's collapse, on one machine

**Decision.** `storm` runs thousands of real nodes in shared processes, under unequal CPU limits. That reproduces each symptom of [the full-size run](fleet-scale.md#the-full-size-at-835e103)
in about 5 minutes on 5 cores, and separates three causes. [Budgets](overload-budgets.md) have since removed the second.

1. **Repair saturates the node machines,** which raises the customers' p99 from about 35 ms to 5 s.
2. **Probe dials make the overload sustain itself.** They turn it into a p99 above 20 s, and take hundreds of honest nodes offline.
3. **Busy workers demote healthy coordinators,** independently of the nodes.

All figures are from **shared processes on 5 cores of a loaded machine** (Intel Xeon, load average 30 to 200 on 32 cores), with tmpfs. Other programs sometimes ran on those cores, and the
nodes' CPU time for the same traffic varied from 0.54 to 0.90 cores between runs. Only large differences mean anything.

## The problem

On 1,000 machines, repair took 74 s, the p99 rose from 156 ms to 8.3 s, shards changed leader 430 times and 270 honest nodes were contained or offline. That was one run, so its
causes were guesses. The local storm showed none of it: its few nodes get large batches, and no machine is slower than another.

| Question | Choice | Alternative, not built |
|---|---|---|
| How do thousands of nodes fit? | 75 real nodes in each process, with their own identities, ports and stores | Simulated nodes have no handshakes or queues, which are the subject |
| How is a machine made slow? | SIGSTOP while the process exceeds its share, checked every 2 ms | A cgroup needs privileges |
| How are leader changes counted? | The sum of the groups' Raft terms | Counting log lines would give 0 without notice once a message changed |

## The runs

```
nimbara-lab storm --nodes 3000 --nodes-per-process 75 --production-settings --shards 128 --coordinators 5 --workers 3 --gateways 3 \
    --segments 24000 --health 48-57 --uploads 20 --downloads 60 --calm 12s --node-cores 0.033 --worker-cores 0.45 \
    --set gc.paused=true --timeline --timeout 150s --dir /dev/shm $RELEASE
```

`$RELEASE` is `--binaries DIR --lab-program FILE`, with the programs of ad2f78fe. That commit's `nimbara-lab` lacks the node host: copy `internal/lab/nodehost` and `internal/lab/disks`
from commit 1c0216e0 into its tree, and add `nodehost.NewCommand()` to its `main`. The customers use about half of the nodes' limit, as they did at full size. About 14,400 segments are injured.

Each row is one run. Those marked \* had `--node-utilization 0.6`, which gave limits of 0.026 to 0.032 cores, and `--timeout 130s`. Both variants are experiments on ad2f78fe.
The runs without probes had somewhat more spare CPU time than the first row, and a higher limit than the other rows marked \*, so repeat that comparison on an idle machine.

| Programs | p99 before; in the worst 10 s | None below 41; below 52 | Honest nodes contained; offline | Leader changes | Failed requests | Most dials a second |
|---|---|---|---|---|---|---|
| ad2f78fe | 41 ms; 21 s | 49 s; 70 s | 543; 545 | 0 | 0 | 1,065 |
| ad2f78fe, with collection and a longer timeout | 52 ms; over 30 s | 149 s; 190 s | 1,641; 1,640 | 45 | 5% | over 1,300 |
| ad2f78fe\*, disturbed by other load from 90 s after the loss | 26 ms; over 30 s | unfinished | 1,219; 1,653 | 100 | 16% | 2,104 |
| ad2f78fe\* | 36 ms; over 30 s | unfinished | 1,059; 1,847 | 174 | 23% | 1,572 |
| Without `probeConnection` | 30 ms; 5.4 s | 24 s; 26 s | **0; 0** | 0 | 0 | 316 |
| The same\* | 37 ms; 5.4 s | 19 s; 38 s | **0; 0** | 0 | 0 | 214 |
| 256 jobs per worker instead of 8,192, in batches of 128 | 74 ms; over 30 s | unfinished | 1,269; 1,267 | 0 | 2% | 1,119 |
| The same\* | 58 ms; over 30 s | unfinished | 875; 965 | 0 | 0.1% | over 950 |
| ad2f78fe with `--node-cores 0 --worker-cores 0.2` | 21 ms; 84 ms | 33 s; 54 s | 0; 0 | **342** | 0 | 295 |

No read was wrong. The finished runs lost no object, and no honest node failed an audit. The unfinished ones did not reach those checks.

**Saturation.** Within seconds of the detection, the limits stopped the mean node process 80 to 90% of the time, from 15% before. That also happened without probe dials, and without a node
limit the p99 stayed at 84 ms, although that run's workers were slower too.

**Probe dials.** A client dials again when a connection with open calls makes no progress for 2 s. In two profiled runs, dials went from nothing measurable to 23% of a gateway's CPU time, most of it
`probeConnection`, and reviews of slow calls from 4% to 25%. At full size both were 19%. Handshakes went from 5% of the nodes' CPU time to 11 and 16%. In the first row, repair was 99% done
25 s after the detection, but the dials continued at 530 a second, and writes kept a p99 of 20 s with an idle core. Then the slow nodes went offline, which injured more segments and started a second wave of repair.
Removing the probe is no fix: it is what replaces a connection that a NAT router has forgotten.

**Demotions.** With slow workers and unlimited nodes, all 5 coordinators became unfit for `caller_link`, 9 times in all, each time on the reports of one or two workers. So reporting only calls
that take over 2 s, which was the change after the full-size run, is not enough.

**Wrong guesses.**

- The first suspect was the number of jobs in progress. A fixed window 32 times smaller prevented nothing, and repair was slower. It still saturated the slowest machines, presumably because
  small batches need more calls. A window must follow the nodes' latency, and keep the batches large.
- The first run had 190 leader changes, and seemed to reproduce those too. But in the next run, the preload itself made coordinators unfit, with 1,024 uploads in progress. It now has 32.
- `--node-utilization` was meant to make runs comparable. It adapts the limit to a machine, but not to one whose speed changes within the run.

**What differs from the full size.** A node here has a hundredth of the CPU time and a thirtieth of the traffic, so its heartbeats and handshakes weigh more, and there are 6 clients instead of 112.
That probably exaggerates the second cause: 21 to 72% of the honest nodes were affected, against 1.6%. The 5 cores were also nearly full during the repair. A gain here must be confirmed on many machines.

## Other baselines

Each is one run of ad2f78fe on the same cores, with `$RELEASE`. The [disk model](disk-model.md#baselines-of-ad2f78fe) and [joins](incremental-subnets.md) have their own entries.

| Command | Result |
|---|---|
| `node-machine --duration 6s`, on ext4 | A node takes 285 µs of CPU time for a put, 162 for a get and 730 for a dial |
| `storm --nodes 140 --segments 30 --size 32MiB --links home --traffic-size 256KiB --uploads 4 --downloads 12 --calm 30s` | Safe after 31 s, 2.5 times what the links need at their final rates. During the repair, the p50 and p95 were 10.8 and 7.3 times their baseline for reads, and 6.0 and 8.1 for writes. 10 of 119 honest nodes were contained |
| `storm --nodes 140 --segments 2000 --health 70-80 --loss 0.3 --uploads 30 --downloads 60 --calm 10s` | Until the detection, the p50 of writes rose from 8 to 364 ms, and their p99 from 14 to 373. Reads were unaffected |
| `listing --duration 6s` | A listing of 10 keys costs 44 HEADs, one of 1,000 keys 109, and one of 300 large prefixes 406. At 2.5 times the capacity of 260 a second, goodput was 7% of it, and 94% of a second account's HEADs and PUTs failed |

`node-machine` and `listing` need only `--binaries`. `listing` does not yet measure repair during the overload, and the traffic of `storm` has no listings.

## Zones

```
nimbara-lab storm --nodes 140 --segments 8000 --uploads 10 --downloads 30 --calm 5s --zones 3 --shards 128 --dir /dev/shm
```

The round trips are 30, 50 and 70 ms, from the proxies of the fault tests. Customers use only the gateways of the surviving zones, as behind a load balancer that reacts at once. Each row is one run.
The zones share the 5 cores, so the loss of one frees CPU time for the others, and the time to safety says nothing about the loss of a third of the workers.

| Further flags | Programs | Groups without a quorum | Failed requests | Worst p99 | Safe after | All voters again |
|---|---|---|---|---|---|---|
| None | 82098c6f | | 0 | 266 ms | 5.5 s | |
| `--lose-zone=zone-2 --destroy-zone --set coordinator.replace_after=30s` | 82098c6f | 0 | 0 | 248 ms | 4.5 s | 39 s after the loss |
| `--lose-zone --set coordinator.replace_after=30s` | 82098c6f | 0 | 0 | 1,202 ms | 4.6 s | 43 s after the loss |
| `--lose-zone --undeclared-zones --timeout 20s $RELEASE` | ad2f78fe | 1 of 129 | 0.3% | 1,467 ms | never | never |

ad2f78fe loses only one group here. Its placement ignores zones, so the number depends on how the coordinators' names happen to be divided between them.
