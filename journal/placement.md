# Node selection

## Problem

Every upload selects 80 nodes and every repair about 30: one per node and subnet, at most 17 per region, few unvetted. At 4,000
uploads and 10,000 repairs a second, 100 µs a selection would cost 1.4 cores. The shard state machine must reach the same verdict at
apply, or selected nodes receive pieces that a commit then rejects.

## Options

80 of 20,000 nodes in 7 regions, three runs each, on a shared 32-core EPYC at load average 12.

| Method | Time per selection |
|---|---|
| Shuffle the fleet, before any filtering | 85, 90, 156 µs |
| Rejection sampling, three Go maps | 10.6, 10.8, 10.8 µs |
| Rejection sampling, linear search of the nodes chosen so far | 9.4, 9.6, 10.2 µs |
| Rejection sampling, fixed 256-cell hash sets on the stack (chosen) | 3.3, 3.9, 3.9 µs |

`BenchmarkSelectNodes`, one run a minute earlier under a heavier load: 5.4 µs with 100 nodes, 7.5 µs with 20,000, 11.8 µs with 100,000,
and 4.1 µs for 30 nodes beside 50 holders. The result is the only allocation. Building a selector for 20,000 nodes took 3.4 ms, once per
fleet epoch; a random subset of 2,000 took 0.4 ms and a rotating one 3.3 ms.

Rejection sampling alone cannot prove that no node is left, and a fleet of exactly 35 or 80 must be used completely. After 4 draws per
requested node the selector therefore scans all candidates with a random coprime stride. A property test checks against a naive
reference that a short result leaves no node with room.

## Decisions made by reasoning

- The selector and the state machine share one type, `Occupancy`, so they cannot disagree at one epoch.
- A subnet is drawn first and a node second. Otherwise 1,000 nodes in one /24 would receive a piece of nearly every segment.
- The unvetted share is the smaller of 5% and the unvetted fraction of the fleet. A plain 5% would send a piece of every segment to a
  single new node.
- A subset falls back to the whole fleet for a segment that it cannot complete, so batching never lowers the health that repair reaches.

## Subsets and subnets

Subsets were drawn by node, which [undid the draw by subnet](promise-review.md#fourth-review): a subnet with many nodes was in most of
repair's small subsets. A repair subset now takes one node of each subnet, and then draws among those. Among 960 subnets, one with 20 nodes
received 1,772 pieces before, against a fair 200; `TestLargeSubnetReceivesTheShareOfOneNodeFromRandomSubsets` now requires 144 to 256.
Building a subset from 20,000 nodes takes 11 instead of 3.7 ms (one run), once per round of a batch. The benchmarks and fault tests
have the subnet rule off, so they do not reach this code.

A gateway's subset is still drawn by node. It has only 16 seeds, so one node per subnet would leave a large subnet's other nodes without
uploads. By calculation, a large subnet gains at most the fleet's size over the subset's: 2.4 times with 8,192 of 20,000 nodes.

## Known limits

- A region is usable if it has one selectable node. Five regions of which four have one node each give 17 + 4 = 21 pieces, and uploads
  are refused until the operator raises `placement.region_cap`.
- With fewer than 76 vetted nodes, each of them receives a piece of nearly every segment.
