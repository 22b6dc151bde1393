# Node liveness

**Decision.** Any coordinator accepts heartbeats and forwards them in batches. The control leader replicates only changes of state, and
probes a sample of the nodes before it marks many of them offline.

## Problem

Repair starts when nodes are marked offline, so detection must be prompt. A false mark is expensive: each one advances the fleet
epoch in every shard, and a fault on the coordinators' side could make most of the fleet look dead and stop all uploads.

## Options

| Option | Cost at 100,000 nodes | Result |
|---|---|---|
| Replicate every heartbeat | 16,700 log records a second (calculated, not built) | Rejected: the information is stale after 30 s. |
| Nodes call only the leader | 100,000 TLS handshakes at each failover (calculated, not built) | Rejected. |
| Any coordinator accepts, and forwards a batch every 100 ms; the leader replicates only transitions | below | Chosen. |

Single runs on a shared 32-core EPYC at load average 13 (`BenchmarkTracker`, `BenchmarkApplyRegionLoss`). They exclude gRPC and TLS,
which were not measured at this size.

| Step | 20,000 nodes | 100,000 nodes |
|---|---|---|
| Record one heartbeat at the leader | 37 ns | 120 ns |
| Evaluate the fleet, 5 times a second | 0.14 ms | 0.80 ms |
| Apply one entry that changes 3,000 nodes (in-memory store) | 11.7 ms | |

The full scan uses 0.4% of a core at 100,000 nodes, so a timer wheel was not built.

## The mass-silence probe

Two details decide whether the probe works.

1. Heartbeats are spread over an interval, so timeouts expire over that interval too. Counting expired timeouts would mark the first
   third offline before the rule engaged. The tracker counts nodes that have been silent for half of the timeout instead.
2. A probe that starts at the timeout delays every large real outage. Starting at half of the timeout, a round of 0.3 timeouts ends
   before the first node expires.

Workers and the leader dial the same sample of 64, and a node counts as reachable if any of them reaches it. Workers cover a leader
that is cut off from the nodes; the leader covers a cluster without workers. If over half answer, only nodes that failed a probe
become offline, and `admin status` shows `mass_silence`.

On a virtual clock, outages of 1 to 400 of 400 nodes are all detected within the timeout plus two 200 ms ticks. On real processes (3
coordinators, 70 nodes, timeout 5 s, shared machine, one run each), timed by polling `admin status`:

| Event | Time |
|---|---|
| 10 nodes frozen, until all are offline | 5.0 s |
| 40 nodes frozen, with the probe | 5.4 s |
| Resumed, until all are online | 0.4 s, 0.5 s |
| Control leader frozen for 11 s | no node marked offline |

## A change of leader during a detection

A new leader restarted every timeout. In a rehearsal of the fleet benchmark, the control leader was killed 0.7 s after the first of 14 frozen nodes went
offline, and the last five followed 30 s later. Followers now fetch the leader's suspects once a second, and the next leader leaves
those nodes half of the timeout. The first design continued their idle times and left a quarter, which
[marked live nodes offline](bugs/liveness-1-inherited-suspect-is-marked-offline.md).

| Design, with 98 nodes and default timeouts; one run each | Safe after the first detection |
|---|---|
| Every timeout restarts | 30.8 s |
| The next leader leaves a suspect at least a quarter of the timeout | 8.1 s |
| It leaves half (chosen) | 7.5 s more, by calculation |

Replicating the suspects was not built: it would add log entries and a stored format for a value that is stale after 15 s. Shorter idle times
[accumulate over the terms](bugs/scale-9-leader-changes-hide-dead-nodes.md) too.

## Frozen coordinators

A node tried one coordinator after another, for 7.5 s each. When one zone of three freezes, a twelfth of the nodes meet two of its coordinators in a row,
which outlasts the 15 s of an inherited suspect, and 1.2% meet three, which takes 28.5 of the 30 s.

| Option | Judgement (by analysis) |
|---|---|
| A shorter timeout | A congested home link queues for up to 4 s, so its node would never complete a heartbeat |
| Try another zone second | Needs the zones in every reply, and does nothing for a cluster without zones |
| Call all coordinators at once after a failure | Nine handshakes per node in the second after a coordinator stalls |
| **Hedge: start the second attempt after 3.75 s and each further one after 0.94 s, and cancel none before its timeout** | Chosen. Six frozen coordinators in a row take 8.4 s instead of 45 |

A heartbeat that takes longer than 3.75 s on a slow link costs up to four extra handshakes. The first reply wins, so that node keeps its connection.
Joins and other calls are not hedged, because no timeout of the cluster depends on them.

## Other rules

- A gap of a third of the timeout between evaluations is a stall of the leader, and restarts every timeout.
- A coordinator whose last batch did not reach the leader refuses heartbeats. Otherwise its nodes would stay with it and go offline.
- One return to an earlier instance ID does not prove a duplicate: a heartbeat from before a restart can arrive late through another
  coordinator (A, B, A, B). Three returns are required.
- `Full` is set at once and cleared after a whole timeout with space, so one node cannot advance the epoch on every heartbeat.
- Disqualification for a long outage waits until at least half of the fleet has been online for an hour under the current leader.

## Nodes without pieces

A heartbeat proves only the node's outbound connection. A coordinator dialed a node again only after an unanswered audit, and a node without pieces
gets no audit. One whose port forwarding broke before its first piece therefore stayed a target for ever, without an alert.

| Option | Result |
|---|---|
| Uploaders report failed puts | Not built. Uploaders are untrusted, a gateway's route can be the fault, and an idle cluster finds nothing |
| Dial every node periodically | Not built. A node that is loaded by our transfers could lose its pay, which the rules of audits already prevent |
| Use the piece count of the heartbeat | Not built. A node that has only garbage gets no audit either |
| The control leader dials the nodes for which the shards list no piece | Chosen |

The leader dials each such node about once per offline timeout, and at most 512 per round of 9 s. Nodes that fail and still send heartbeats enter a second
round, in which every worker dials them and 64 other nodes. Those that nobody reaches are recorded as unreachable, provided that a worker has reached
some node. The existing path does the rest: the coordinator that receives their heartbeats dials them, tells the owner, lets them become offline, and
clears the record at its first successful dial. No command or stored field is new. The mass-silence probe preempts these rounds.

On real processes, 20 of 60 new nodes were made to listen at another address, and boto3 sent a PUT about once a second (one run each):

| Unreachable nodes | Offline timeout | Before | After |
|---|---|---|---|
| One of three regions, refusing connections | 5 s | 24 of 24 PUTs failed, and no alert named the cause | Alert after 16 s; PUTs succeed from 21 s |
| Spread over seven regions, never answering | 5 s | Online after 25 s; 9 PUTs in that time, all successful | Alert after 19 s, offline after 22 s |
| Spread over seven regions, refusing connections | 30 s | Online after 100 s; PUTs succeed | Alert after 62 s, offline after 88 s; online 7 s after the correction |

The first guess was that any 20 nodes would fail the uploads. The other 40 still confirm enough pieces; uploads fail only if the unreachable nodes are needed
for the 29 pieces outside the largest region.

The fault of one process marks no node, and an empty node has no pay to lose. Nothing is marked in a cluster without workers, or if they reach no node.
A node that completes handshakes and fails only puts, or only the gateways' connections, is not found.

## Known limits

- After a key rotation the node refuses new orders until its next heartbeat.

## Node addresses

When a node joins or changes its address, a coordinator connects to that address, and accepts it only if the same node answers.

- Private and loopback addresses are refused unless `node.allow_private_addresses` is true. Link-local, multicast and reserved
  addresses are always refused.
- Only coordinators resolve a node's host name, once per `node.offline_timeout`. Clients and workers get the IP address that
  answered, which is the IPv4 one if the name has both kinds. A new IP address is verified like any other change.
- While the node still answers at its old address, a change waits for one `node.offline_timeout`.
- If two processes run as the same node, the later one is refused as an
  outdated copy. Until it stops, `nimbara admin status` shows the alert `duplicate_nodes`.
