# Failover after a process dies

**Decision.** When a leader's machine refuses connections, one chosen follower starts an election at once.
[Fitness to lead](fitness-to-lead.md) covers a leader that is slow instead of dead, and
[the load after a failover](failover-load.md) the work of the survivors.

## Problem

A dead leader stalled its groups for the election timeout of 1 s. That alone put the p99 of `nimbara-lab tails --scenarios
dead-leader` near 840 ms, against a target of 250 ms. The peers know much earlier: the connection is reset and the redial is refused.

## Options

| Option | Judgement (by analysis) |
|---|---|
| A shorter election timeout | A starved process or a slow link would cause elections. It cannot go below a few heartbeats |
| Elect on a reset connection | Resets also come from the acknowledgement timeout and from middleboxes. Only a refusal shows that nothing listens |
| Every follower campaigns on a refusal | They all learn it at the same moment, and a split vote costs at least 400 ms |
| Stagger the followers by ticks | The first in order often lacks the last entries, and the next would wait 200 ms |
| **One successor, which nominates another if its log is behind** | Needs no timer below a tick. Chosen |

On a refusal a follower forgets its leader, and the follower of rank 0 starts a pre-vote. If a voter rejects it for having a
longer log, it sends that voter a nomination and discards its other answers. Each nomination leads to a longer log, so the chain ends.

The other followers ignore a pre-vote until they have seen a refusal too, and a late append of the dead leader makes them follow
it again. The transport therefore redials after 2 ms, then at intervals growing to 100 ms, and each refusal repeats the pre-vote.
After 300 ms the ordinary timers take over.

The hint only starts a pre-vote. A leader is replaced only if a quorum has lost it, and a passive replica neither campaigns nor votes.

The router polled the topology every 50 ms and slept up to 100 ms between attempts. It now polls after 8 ms at first, and retries
as soon as the route changes.

## Measurements

`tails --scenarios calm,dead-leader`, 100 nodes, 100 writes and 300 reads a second, the control leader killed. Old and new builds
alternated on a shared machine with a load average of 50 to 140. No run had an error. p99 in ms:

| Build | Reads | Writes |
|---|---|---|
| Before (6 runs) | 838, 834, 835, 837, 843, 908 | 878, 1,212, 1,391, 742, 738, 1,440 |
| Election and router (3 runs) | 11, 12, 9 | **1,474, 1,474, 1,480** |
| And the balancer (3 runs) | 11, 12, 17 | 74, 27, 40 |

The gains of the election and of the router were not measured separately.

**The first version made writes worse.** The survivors now led more groups than the dead member had last reported, and its gossip
was valid for 1.5 s. So the balancer transferred a group to it, and Raft refuses proposals until a transfer times out. The same bug
explains the three slow runs before the change, where the window was shorter. A transfer now needs gossip that is under 0.8 s old and
newer than the last refusal. `TestLeadershipIsNotTransferredToFailedMember` failed before that.

**One follower inherited every group.** The order of succession rotated by group number, but the groups of one leader are a member
count apart: with 12 coordinators, all four shards of the killed one went to the same survivor, which fell behind for 2.2 s. The order
now rotates by the group number divided by the member count. `TestGroupsOfAKilledLeaderSpreadOverItsFollowers` failed before that.

## Simulation

Two faults were added: a kill that every peer sees as refusals, which can outlast the restart, and false refusals on any subset of
the members. 3,000 fresh seeds passed, with 20,000 of each and 2.7 million acknowledged writes. With 17 groups, a 1 ms network and
one follower behind, every group had a leader within 150 ms in 200 seeds each for 3 and 5 replicas.

## Limits

- A frozen process, a dead machine and a partition still take the election timeout. [Reads](follower-reads.md) do not wait for it.
- The kernel closes a killed process's sockets after it has freed its memory. With 3 GiB resident, all groups had leaders after 79 to 141 ms.
- A proxy that accepts connections for a dead coordinator hides the refusal.
- If the follower of rank 0 is passive or dead too, the next campaigns after about 0.5 s.
