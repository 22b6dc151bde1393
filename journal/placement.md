# Node selection

**Decision.** Selection takes the region that is furthest below its share, and then samples a node of it by rejection. The caps relax in even
splits. [Readiness for a regional loss](regional-readiness.md) has what proportional shares gain. The [survival model](survival-model.md) has since replaced
`Occupancy` and the waivers, and made the cost of a repair subset independent of the fleet's size.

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

## Proportional shares

Each piece goes to the region with the lowest (pieces + u) / healthy nodes, where u is a random fraction per region and selection. That
rounds the shares, redistributes those of capped or full regions, and rebalances a segment at each repair, with no table of quotas. A
subset falls back to the whole fleet region by region, so it cannot distort the shares.

The first version had a pool per region, which gave a subnet that spans 7 regions 0.56% of the pieces instead of 0.1%. An existing test
caught it. A draw of such a subnet is now accepted with probability 1 / its number of regions.

A failed put is usually replaced from the same region, where few free nodes are left in a small fleet. With 20 faulty nodes among 120, the
limit of 4 targets per piece left a segment at 79 in 3 of 30 runs. A limit of 8 did so in none of 30.

On a machine at load average 75, two alternating runs of `BenchmarkSelectNodes` with 20,000 nodes gave 4.6 and 14.2 µs before, and 16.6
and 20.1 µs after. Building a selector took 3.1 and 5.9 ms before, and 11.3 and 16.7 ms after, before its slices were sized in advance.
Even 20 µs is 0.08 cores at 4,000 uploads a second.

## When a cap relaxes

a299222 divided 80 by the number of regions with a selectable node. So two regions of one node cut uploads from 80 pieces to 53, and a
fleet whose only free space was in one region put whole segments there. Now that the cap also defines health, it must not move often.

| Option | Why not |
|---|---|
| The lowest cap under which the regions' nodes add up to 80 | Two single nodes lower it from 27 to 26. Each then needs a piece of every segment, and every segment loses health |
| Count only regions of at least 14 nodes | Three such regions beside three of 6,000 would set the cap to 14, fill up, and leave uploads with 42 pieces |
| Count only regions with 4% of the nodes | None of 30 equal regions counts |
| Chosen: a node can hold 3 times the mean, and the cap moves in even splits (14, 16, 20, 27, 40, 80) | |

Always demanding 80 pieces was also wrong: 100 nodes beside four regions of 10 would get a cap of 40, and lose segments with the large
region. If the usable regions are numerous enough for a cap, 66 pieces suffice, which gives that fleet 27.

The owner cap is checked together with the region cap. Checked alone, an owner of three of six regions would get 6, and no segment could
exceed 48.

The survival rules apply at the commit too. A benchmark's upload failed when the 80th node was vetted between its start and its commit,
so a rule now binds only the segments whose ID is younger than the rule.

## Known limits

- With fewer than 76 vetted nodes, each of them receives a piece of nearly every segment.
