# Fitness to lead

**Current decision:** each coordinator judges itself against what its peers gossip. An unfit one transfers its groups and
serves a probation that grows with each relapse. The fit ones balance by request rate. No request is forwarded, and no
replicated state is involved. [Leadership](../docs/leadership.md) has the rules.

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

**Distance is not delay.** One member at a site 80 ms away looks exactly like one with a fault of 80 ms. Only history tells them
apart, so each link subtracts its shortest round trip. That is capped at 200 ms, or a restart during a delay would hide it.

**A baseline without the suspect.** Every link has two ends. With three members, half of a peer's links lead to the slow one,
which would raise the baseline. So each gossip carries the sender's typical delay *without* the link to its receiver.

**One complaint is enough, but not against everyone.** If one of two gateways cannot reach a coordinator, a tenth of all
requests fail, so a majority of callers cannot be required. Comparing the number of complaints with that of the median member
stops a broken gateway from moving every group to the one coordinator that it reaches.

**No cascade.** An overloaded member looks slow, and its groups would overload the next. A probation therefore ends when most
members are demoted, and no link counts as slow while only two coordinators answer. This was not measured under overload.

**The return.** After a slow disk recovered, a299222 gave it 10 of 16 shards, because every peer filled the same deficit from the
same stale gossip. Now a member that has acquired a group accepts no other for 0.3 s.

**The majority's time** is kept as an offset from the local monotonic clock, not from the local wall clock. A jump of the local
clock then gives no wrong time until the next probe.

**Snapshots on a slow link.** The sender's timer measured calls of `Send`, but a window of 4 MiB takes a minute to drain when eight
snapshots share 4 Mbit/s. Only the receiver measures progress now, in chunks of 32 KiB instead of 512.

## A wrong guess

The first balance rule required a transfer to gain a tenth of the leader's request rate. Every test passed, since their groups
were idle or few. But a leader of more than ten equally busy groups has none that large: a restarted member regained 0 of 36. A
test with real requests found it by accident. The margin now applies to the gap that remains after the transfer.

## What each part gains

Each row of the next table is decided by one symptom: `control_lag`, `caller_link`, `slow_network` and `slow_disk`. Loss and delay
also raise `caller_link`, at about the same moment, and were not run with only one of the two.

## Separate machines

@@TABLE

## One machine

`faults --partial` ran all 13 kinds on five coordinators, at a load average of up to 118 on 32 cores. No request failed after the
first 10 s, each of the six demotions was of the target, and no healthy member was demoted in 9 minutes. The alerts on coordinators
came after 6 to 9 s. That build predated the workers' and gateways' own mechanisms and the use of the majority's time, and the
checks said so: repair reached 0.65 of its cap with a worker cut from the nodes, three alerts were missing, and objects were dated
35 days ahead. One p99 rose from 49 to 102 ms with only a clock changed, which is the noise of that machine. A later run of six
kinds, those four included, met every bound.

The simulation held each of five faults for 10 minutes, on three shapes and five seeds, without one further election.
