# Space for repair

**Decision.** Coordinators keep uploads out of the last 10% of each node. When space is scarce, a repair stops at the highest health that
every injured segment can reach. An account's usage plus its trash may reach twice its quota.

## Problem

In a nearly full fleet, uploads and complete repairs of the first segments used the space that the others needed. An account could also
fill the nodes with overwritten data while its usage stayed at one object.

## Where the reserve is enforced

A node cannot tell an upload from a repair: the orders are equal, and the caller declares the priority. A signed flag would change the
order format, which old nodes reject. So each node's free and used bytes are replicated in steps of 1%, and selection enforces the reserve.
That also works for old nodes. It lags by a heartbeat, which matters only for tiny allocations, and nodes send one early when they fill fast.

Repair prefers nodes outside their reserve. Otherwise calm repair would fill the reserve of every small node before any storm.

## When space is scarce

| Option | Result |
|---|---|
| Scarce when half of the nodes are full | Rejected by calculation: with log-normal sizes, that holds at about 45% full |
| Repair to 60 when the free bytes are fewer than those on unhealthy nodes, and to 54 once half of the reserve is used | Failed on real processes. 84 nodes of 16 MiB lost a region at the reserve; repair wrote 319 MB, filled every node, and left 871 of 2,398 segments injured |
| Chosen: the first rule, lowered until the scanned backlog fits 70% of the usable space | The same test wrote 123 MB and left none. Early heartbeats arrived in between, and were not measured apart |

The second tier came too late because reports lag and a segment at 47 needs 13 pieces for 60, but 5 for safety. Only the scan knows the
backlog, so the shard leader decides the limit and sends it with each lease.

In the simulator, a fleet at 83% with uploads until refusal peaks at 92% full and is safe after 2.5 hours.

Sums of space limit each node to 1/35 of the sum. That is the physical limit, since a segment has one piece per node, and it also stops
a few false reports from hiding a shortage.

## Trash

Nodes do not know whose pieces they hold, so the shard adds each deleted segment to a row of its account, which expires with the trash.
That costs one more read per deleted segment. Counting all trash against the quota would stop a full account from uploading for 8 days
after it made room, so trash up to the size of the quota is free.
