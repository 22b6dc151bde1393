# Fitness to lead

**Current decision:** each coordinator judges itself against what its peers gossip. An unfit one transfers its groups and
serves a probation that grows with each relapse. The fit ones balance by request rate. No request is forwarded, and no
replicated state is involved. [The rules](#the-rules-in-detail) are below.

## Problem

Raft replaces a leader that a quorum cannot hear. It keeps one that is slow, that the gateways cannot reach, or whose control
replica is too old to authorize a request. Balance by count then returned groups to any member that had lost them. So a
coordinator that failed partly cost far more than a dead one: see the a299222 columns [below](#separate-machines).

## Options

These were compared by analysis. Only the last was built.

| Option | Judgement |
|---|---|
| Forward requests from a reachable coordinator to the leader | Covers a cut from the gateways, also for Go clients. It does nothing for loss, delay or a slow disk, and adds a second path through authorization and overload control |
| The control leader judges all members and records verdicts | One picture, but the control leader is one end of the broken link, or is itself the slow one. Verdicts would need a feature version |
| Fixed limits on latency | A cluster with slow disks or distant sites would have no fit member |
| **Each member compares itself with its peers' gossip** | Chosen. It is in the deterministic core, so the simulation runs it, and old members ignore it |

## What the design needed

**A statistic that sees loss and ignores a pause.** With 20% loss most round trips are normal, so their median shows nothing.
A mean shows loss, but one pause of a second then looks the same for the whole window. The median of five one-second means
does both. On real TCP, 20% loss gave 76 to 121 ms against 1 to 2 ms for the peers.

The peers' baseline is the higher of that median and the mean, because [medians alone demoted one of three equally paused members](bugs/known-56-short-pauses-test.md).

**Distance is not delay.** One member at a site 80 ms away looks exactly like one with a fault of 80 ms. Only history tells them
apart, so each link subtracts its shortest round trip. That is capped at 200 ms, or a restart during a delay would hide it.

**A baseline without the suspect.** Every link has two ends. With three members, half of a peer's links lead to the slow one,
which would raise the baseline. So each gossip carries the sender's typical delay *without* the link to its receiver.

**One gateway's report is enough, but not against everyone.** If one of two gateways cannot reach a coordinator, a tenth of all
requests fail, so a majority of callers cannot be required. Comparing the number of reports with that of the median member
stops a broken gateway from moving every group to the one coordinator that it reaches.

**No cascade.** An overloaded member looks slow, and its groups would overload the next. A probation therefore ends when most
members are demoted, and no link counts as slow while only two coordinators answer. This was not measured under overload.

**The return.** After a slow disk recovered, a299222 gave it 10 of 16 shards, because every peer filled the same deficit from the
same stale gossip. Now a member that has acquired a group accepts no other for 0.3 s.

**The majority's time** is kept as an offset from the local monotonic clock, not from the local wall clock. A jump of the local
clock then gives no wrong time until the next probe.

**Snapshots on a slow link.** The sender's timer measured calls of `Send`, but a window of 4 MiB takes a minute to drain when eight
snapshots share 4 Mbit/s. Only the receiver measures progress now, in chunks of 32 KiB instead of 512.

## Busy callers

On the full fleet, overloaded workers caused 430 transfers. `storm` with `--node-cores 0 --worker-cores 0.2` [reproduces that](storm-on-one-machine.md).
A log of each report's duration showed no bad link: all five links of a worker took 0.3 to 5.3 s at the same time, so a timeout of 2 s
selected coordinators at random. A coordinator cannot see that, since it receives only the names.

| Option | Judgement |
|---|---|
| A longer fixed timeout | Slower detection in an idle worker, and still too short in a busier one |
| No reports from a worker whose run queue is long | A worker that is always busy would never report a real cut |
| **A call fails when another link has completed 8 calls meanwhile** | Chosen. That is 2 s in an idle process, and grows with the process's own delay |
| **Workers count only if at least half of them report the member** | Also chosen. Any worker can take a shard's work, and this protects against older workers too |

With both, that storm had **0** leader changes, against 139 in the run before it on the same 4 cores, and was safe after 34 s instead of 46.
Those are single runs, and a later one also had none. By the log, the second rule alone would not have sufficed there: two of the three workers named the same member.

**The storm's own load** moved leaders too. On separate machines with a tenth of the full fleet and none of these changes, a coordinator at about 90% of its CPU became
unfit on the slow-link reports of gateways, and five transfers for balance preceded that within 5 s. Each reply to a report now states the delay that the coordinator has
toward its peers, and a gateway reports only a delay far above that. The balance counts only customers' requests. The next run there had no demotion, and two
transfers, which evened out the groups of the killed leader. Other changes also lowered that run's load.

## One slow gateway

During the preload of the full fleet, one overloaded gateway of 80 made five of twelve coordinators unfit, four of them within a second. Its self-test failed soon afterwards, so a
load balancer would have removed it. "One gateway's report is enough" had been decided for two gateways. Three rules now apply, each with a test that fails without it:

| Rule | Case that only it covers |
|---|---|
| An eighth of the gateways must report the member | One of 80 names one member after another, and their hold-downs overlap |
| A gateway that names several running members needs a second gateway's report, unless it is the only one | One of three stalls on several links |
| A gateway whose median link is delayed by over 50 ms reports only failed links | Many gateways are overloaded at once, and each finds outliers by chance |

The cost is that a gateway which is really cut off in the first two cases stays not ready until its route is repaired. The rules have run in the simulation only.

## A limit for slower coordinators

Fitness is all or nothing. At 110,000 operations a second, one of twelve coordinators had half of its cores, stayed below the threshold, and refused 12% of all requests. At 60,000 one passed it,
gave up every shard, and got all back 20 s later. On the full fleet, repair commits took 1.2 to 1.8 s on two such machines.

| Option | Judgement |
|---|---|
| A lower threshold of fitness | It moves all shards of a coordinator that could carry most of them, and overloads the others sooner |
| Balance by load over a gossiped capacity | A coordinator of the last release would ignore the capacity, and return the shards |
| The scheduling latency of the Go runtime as the signal | Logged beside the probes: 2.7 to 5 ms on the starved coordinator, and 0.1 on the others. It separates them no better, needs a new field, and does not see a starved tunnel |
| **A limit on the led shards, from the delay of the probes** | Chosen. The coordinator hands over its excess, and says in the existing gossip that it accepts no more |

| Rule | Reason |
|---|---|
| After 4 s above twice the peers' delay plus 8 ms, the limit is four fifths of the led shards | The median of the last five seconds then shows the previous step. Equally busy coordinators have no outlier |
| Only with 200 customers' requests a second, and not for 20 s after the loss of a member | A transfer discards a repair queue, so it needs a gain for customers. Idle coordinators on a noisy host move nothing |
| After 30 s within 3 ms of the peers, it rises by a fifth | Between the two thresholds nothing moves |
| A reduction after an increase makes that wait four times as long, up to 30 minutes | A coordinator whose delay jumps at its capacity then causes at most 12 transfers an hour |
| A demotion for delay halves the limit | We first left demotions alone. Real runs then had a second demotion about a minute after the first. In the simulation, the member regained every shard and lost them again |

In the simulation, a member with half the capacity goes from 10 groups to between 4 and 6 within 25 s, and then stays. With three real coordinators of one core each, and two busy loops on the core of one,
that one went from 11 shards to 8 and 6 in 24 s, and its delay from 17 to 26 ms to 3 to 13.

**The first version shed too much.** On twelve machines, it limited exactly the seven coordinators that lost over 2 of their 8 cores to the host at some time, and none of the other five. But a host that withholds
processor time delays an idle process too, so one went down to a single shard, and the limit of another that had recovered left it 3.4 idle cores. That run [completed less](coordinator-scale.md#the-second-run-at-these-sizes)
than the one before it, with twice the steal time, so it shows neither a gain nor its size. The limit now stays at half of an even share or more, and no successor gets more than one and a half.
A review also found that a limit stayed forever once only two coordinators ran. It now ends then. **This version has not run on separate machines.**

These are three alternating pairs each on the three local coordinators, in windows of 10 s from the start of the busy loops. Other work shared those cores.

| | Without a limit | With it |
|---|---|---|
| **6,000 operations a second:** p99 of the first window, ms | 1,720, 1,332, 310 | 1,258, 662, 878 |
| Worst p99 of the next two | 300, 342, 2,179 | 127, 115, 31 |
| Demotions; transfers by the slow coordinator | 1, 1, 1; 11 each | 0, 0, 1; 5, 5, 11 |
| **8,000 a second:** failed operations in the first window | 1,025, 0, 195 | 1,803, 1,579, 144 |
| Worst p99 of the next three | 967, 1,981, 1,028 | 103, 347, 199 |
| Demotions; transfers by all | 2 each; 36, 37, 36 | 1 each; 23, 18, 22 |

So the steps avoid a demotion in a moderate overload, and the halving avoids the second demotion in a severe one. The first 10 s are not helped, and at 8,000 more operations failed in them, perhaps
because a step delays the demotion. While a coordinator is demoted, the p99 is lower than while it is limited: 11 and 16 ms against 115 and 127.

## The control leader

In the full fleet, the control leader used 1.5 to 2 cores more than its peers, whose processes used 2.5 in all. It led as many shards, at three to five times their latency. The limit above then moved five
of them in the middle of the repair, which were five of that run's eight transfers.

| Option | Judgement |
|---|---|
| Add the control group's work to its request rate | Transfers that do not even out the counts have a budget of four, so the rest would take half an hour |
| Count the control group as several groups | A coordinator of the last release would see an underloaded peer, and return the shards |
| **A second limit of led shards** | Chosen. It uses the same gossip as the first |

The control group weighs as much as one in 128 shards for each 2,000 nodes, and at most as an eighth of all. The value is from that one run, in which the extra work exceeded that of leading eleven shards. Of 128 shards and
20,000 nodes, the control leader keeps 1 among twelve coordinators and 36 among three. Offline nodes count, so an outage changes nothing. A new control leader accepts no shard beyond its limit, but transfers
none for a minute, since a failover is often part of an outage.

The others lead up to 12 shards instead of 11, which lengthens their scans as much. Hand-overs and elections still prefer the control leader for its low load, and it passes those shards on.
`TestControlLeaderLeadsFewerShardsOnlyAMinuteAfterItsElection` has the scenario.

## One order for hand-overs

Four predicates chose a successor, each added for one bug, and [verdicts-3](bugs/verdicts-3-relapsed-successor-keeps-groups.md) stayed open because members
disagreed on who was better. Now each member ranks *itself*, from the highest count that any peer reports about it, and gossips that rank. A leadership moves
only to a strictly lower rank. From the best: no impairment, a stalled write, probation, workers' links, slowness, gateways' links, unusable, leaving. The number
of callers breaks ties. A successor ranks as slow while its disk is behind, and as unusable without a current control replica. Those terms only
raise a successor's rank, so they cannot create a cycle. The scenarios of all five earlier bugs pass unchanged.

I expected the order to close [tally-2](bugs/tally-2-unfit-leader-stays-on-slow-disks.md) too. It changed nothing there: that was a defect of the election timer.

## A wrong guess

The first balance rule required a transfer to gain a tenth of the leader's request rate. Every test passed, since their groups
were idle or few. But a leader of more than ten equally busy groups has none that large: a restarted member regained 0 of 36. A
test with real requests found it by accident. The margin now applies to the gap that remains after the transfer.

That margin stopped noise, but not a hot key that changes its shard. With 1,000 requests a second moving about every 20 s among 16
shards, three members made 73 transfers in 5 simulated minutes, each of which restarts a shard's scan and repair queue. Transfers
that even out the counts cannot form a cycle, so only the others now have a budget: four at once, then one in 5 minutes. The cost is
that a lasting hot shard can wait minutes for a member of its own. The margin also applies only to those transfers. Before, it left
a restarted member near the threshold, and noise caused one more transfer 10 s late in 3 of 20 fresh seeds.

## What each part gains

Each row of the next table is decided by one symptom: `control_lag`, `caller_link`, `slow_network` and `slow_disk`. Loss and delay
also raise `caller_link`, at about the same moment, and were not run with only one of the two.

## Separate machines

Commits a299222 and c6f2534 ran side by side under the same faults, each on 17 virtual machines with 32 cores in all: 5 coordinators
with 5 replicas and 16 shards, 2 gateways, 2 workers and 126 nodes. The network is tunnelled, with an MTU of 60,000. Traffic was 40
writes and 120 reads of 29 KiB a second, while 56,000 injured segments were repaired under a cap of 2 MB/s. The p99 before each fault
was 37 to 71 ms. Each figure is **one run**, from 10 s into the fault until its end.

| Fault | Seconds | a299222: failed; p99 | Now: failed; p99 | Alert after | Leads nothing after |
|---|---|---|---|---|---|
| Link to the control leader cut | 70 | 7.7%; 15 s | 0; 49 ms | 8 s | 5 s |
| Gateways cut from a coordinator | 55 | 12.4%; 15 s | 0; 46 ms | 9 s | 6 s |
| 20% packet loss | 70 | 0; 2,550 ms | 0; 54 ms | 11 s | 5 s |
| The same on the control leader | 55 | not run | 0; 43 ms | 10 s | 6 s |
| 300 ms of delay | 50 | 0; 940 ms | 0; 60 ms | 11 s | 8 s |
| Disk at 10 operations a second | 110 | 0; 1,544 ms | 0; 56 ms | 9 s | 6 s |
| Wiped, rejoining over 4 Mbit/s | 180 | 4 requests; 2,761 ms | 0; 55 ms | 2 s, as down | throughout |
| A worker cut from all nodes | 60 | 0; 50 ms, audit brake engaged | 0; 64 ms | 6 s | |
| A worker cut from two regions | 65 | 0; 44 ms | 0; 51 ms | 55 s | |
| A gateway cut from all nodes | 45 | always ready | not ready after 13 s | 13 s | |
| A clock 35 days ahead | 26 | 49 objects misdated | 0 misdated | 7 s | |

Repair kept 0.95 or 0.96 of its cap in every row, and 0.90 to 0.95 on a299222. So this low cap did not reproduce a299222's loss of half
of its repair rate to a cut worker, nor were any nodes contained. Under the slow disk, a299222 gave that member 10 or 11 shards three times
in 20 s. Now no demoted member led again during its fault. No fault was held for 10 minutes here.

The first 10 s still cost something: with the gateways cut, requests waited up to 4.6 s, though none failed. The cut gateway stayed
not ready for two minutes after its fault had ended, and failed its own requests during it.

**The rejoin took three attempts.** a299222 had 9 of 17 snapshots after 180 s, and 42 failed transfers. With only the sender's timer
removed, all 17 arrived in 173 s, but 9 transfers failed: eight connections built a queue of 9 s and starved each other. The member now
requests another snapshot only once a second, and only while its probes are answered. That gave 4 and 3 failures, and 154 and 187 s for
more data; the last snapshot of the second run arrived after the limit was lifted. Five of those seven failures were the receiver's
timeout of 20 s, which is now 90 s. That last change was not run on these machines. Nor was the cost of the gradual start on a fast
network measured: small shards now arrive one after another.

## One machine

`faults --partial` ran all 13 kinds on five coordinators, at a load average of up to 118 on 32 cores. No request failed after the
first 10 s, each of the six demotions was of the target, and no healthy member was demoted in 9 minutes. The alerts on coordinators
came after 6 to 9 s. That build predated the workers' and gateways' own mechanisms and the use of the majority's time, and the
checks said so: repair reached 0.65 of its cap with a worker cut from the nodes, three alerts were missing, and objects were dated
35 days ahead. One p99 rose from 49 to 102 ms with only a clock changed, which is the noise of that machine. A later run of six
kinds, those four included, met every bound.

The simulation held each of five faults for 10 minutes, on three shapes and five seeds, without one further election.

## The rules in detail

Each coordinator measures itself ten times a second and compares the result with those of its peers. A *symptom* is a
measurement that is much worse than theirs. A cluster that is slow everywhere has no symptom and keeps its leaders.

| Cause | Symptom | Effect |
|---|---|---|
| `control_lag` | Its replica of the control group is over 2.5 s behind, while a peer's is current. | Unfit |
| `partitioned` | It has no connection to two or more coordinators that its peers reach. | Unfit |
| `slow_network` | Most of its links add three times the delay of its peers' links, plus 30 ms. | Unfit |
| `slow_disk` | A sync of its log takes three times as long as on its peers, plus 50 ms. | Unfit |
| `caller_link` | More gateways and at least an eighth of them, or more workers and at least half of them, report a broken link to it than to the median coordinator. Gateways also report a slow one. [One gateway](#one-slow-gateway) demotes no more than one at a time. | Unfit |
| `broken_link` | It has no connection to one coordinator that its peers reach. Both ends report this. | Alert only |
| `clock_skew` | Its wall clock differs from the median by over 2 s. Objects then get the median's time. | Alert only |
| `disk_space` | Its free space is below 2 GiB plus half the size of its state. | Alert only |

A link's delay excludes distance, which is its shortest round trip, up to 200 ms. So a coordinator at a distant site keeps
its leaders, unless it is over about 230 ms from most others. A delay or a slow sync counts only if it affects three of the
last five seconds. `slow_network` does not apply for 20 s after all coordinators have lost the same peer, because
[a failover overloads its survivors unevenly](failover-load.md#a-demotion-after-the-kill).

A symptom that has lasted 2 s makes the coordinator *unfit*. It transfers each of its groups to the replica with the
[lowest rank](#one-order-for-hand-overs) and then the lowest load, and keeps a group that has no better one. It still votes and replicates, and campaigns last in an election. After 6 s
the symptom raises the alert `coordinator_CAUSE` in `nimbara admin status`, which names the coordinator and the measurement.
The runbook says what to do.

When the symptom has ended, the coordinator is on *probation* and still leads nothing. The first probation lasts 20 s, and
those after a relapse 2, 12 and then 30 minutes. Thirty minutes without a relapse, or a restart, resets this. A probation
ends early if more than half of the running coordinators are unfit or on probation.

### Balance

The *load* of a group is its customers' reads and writes a second, averaged over 10 s, plus 100 for its scans. A coordinator transfers
a shard if the receiver's load then stays below its own. Idle shards therefore spread by count, and a very busy shard
gets a coordinator to itself. The control group is never moved for balance.

A transfer restarts the shard's scans, so one that does not even out the numbers of groups has two further conditions. The
receiver's load must stay lower by a tenth of the sender's request rate. And a coordinator makes at most four such transfers
at once, and then one every 5 minutes.

A coordinator receives about three shards a second at most, and none while any of its replicas is still catching up.

### Limits

- Only gateways and workers report their links. A Go client that cannot reach one coordinator cannot use that coordinator's groups.
- With fewer replicas than coordinators, a shard can move only among its replicas, so the loads may stay uneven by a shard or two.
- Bad links from gateways or workers make at most a minority of the coordinators unfit, and no link counts as slow while only two coordinators answer.
- If either end of a link restarts while it is delayed by less than 200 ms, both take that delay for distance.
