# Readiness for a regional loss

**Decision.** Place in proportion to the regions under a cap of 14. Repair in the background below 60, with a grace of 30 minutes.
Leave the slots of offline nodes listed for 12 hours, and those of an offline region for as long as the segment is injured.

## Problem

With a299222, one lost region injured 24 million segments, and the bandwidth cap made that 4.9 days. Repair ran within 4% of the cap, so
only fewer injured segments could help.

All figures are simulated unless they are labelled as real: 90 million segments, a year with the loss at six months, 5 GB/s. "Second
loss" is the expected number of segments lost if 3,000 random nodes are destroyed with the region.

## What each change gains

20,000 nodes, 30,000 sampled segments, seed 1. "Without proportional shares" is a temporary patch that draws the region at random under a
cap of 17, and "without kept slots" one that always fills all slots.

| Policy | Injured | Until none is injured | Second loss | Fewest pieces without two regions | Traffic | Garbage in the storm | Mean health |
|---|---|---|---|---|---|---|---|
| None of the changes | 21.8 million | 105 h | 11,800 | 28 | 7.32 PB | 95 TB | 66.9 |
| Only proportional shares | 23.5 million | 113 h | 4,900 | 34 | 7.52 PB | 105 TB | 67.0 |
| Only kept slots | 21.8 million | 80 h | 11,900 | 28 | 6.70 PB | 24 TB | 64.9 |
| Only background repair | 2.4 million | 12.3 h | 67 | 33 | 8.81 PB | 201 TB | 71.2 |
| All but proportional shares | 2.4 million | 8.1 h | 74 | 33 | 8.42 PB | 56 TB | 71.0 |
| All but kept slots | 0.8 million | 4.0 h | 14 | 40 | 8.90 PB | 224 TB | 71.3 |
| All but background repair | 23.2 million | 86 h | 5,300 | 32 | 6.76 PB | 26 TB | 64.8 |
| **All** | 1.0 million | 3.6 h | 18 | 39 | 8.49 PB | 61 TB | 71.1 |

With 100,000 sampled segments, seeds 1 to 3 gave 3.4, 3.5 and 3.4 h; second losses of 17, 15 and 16; and 8.49, 8.53 and 8.39 PB.

The target of 71 mean pieces is missed. Mean health is 71.1, and 73.3 pieces exist if those on offline nodes count. The simulator of
a299222, patched to print both, gives 67.2 and 69.2, so either rises by 6%.

## The grace

The plan was a grace of hours, because outages that end cause much of the calm traffic. The first default was 12 hours, and it took
21.7 h until safe with a second loss of 104. A grace is a lower threshold in disguise: 3% of the nodes are always offline, and what matters
at the loss is the health without them.

Once slots were retained for 12 hours whatever the grace, the grace saved almost nothing. Its gain had come from not replacing the
offline pieces, and not from starting fewer repairs. 20,000 nodes:

| Grace | Seeds | Until none is injured | Second loss | Calm traffic | Traffic in the year |
|---|---|---|---|---|---|
| 10 min | 3 | 2.5 to 3.2 h | 13 to 15 | 191 to 200 MB/s | 8.43 to 8.58 PB |
| **30 min** | 3 | 3.4 to 3.5 h | 15 to 17 | 189 to 197 MB/s | 8.39 to 8.53 PB |
| 1 h | 3 | 3.8 to 4.2 h | 18 to 20 | 186 to 194 MB/s | 8.34 to 8.49 PB |
| 12 h | 1 | 24.5 h | 119 | 180 MB/s | 8.41 PB |

30 minutes is the longest of these that meets 4 hours in every seed. With 4,000 nodes, a threshold of 64 with a grace of 3 days (4.7 h,
8.28 PB) matched 60 with 1 hour (4.5 h, 8.35 PB), so there is no better point along that direction.

## How long to keep a slot

The first version kept a region's slots for as long as it was offline. Every repair of the storm then ended at 69, and the segments came
back within months. With 4,000 nodes and a grace of 1 hour:

| Slots are kept | Traffic in the year |
|---|---|
| A region's for ever, a node's for 1 h | 11.72 PB |
| A region's for 12 h, a node's for 1 h | 8.84 PB |
| **Any for 12 h** | 8.35 PB |
| Any for 2 days | 8.66 PB |

The repair of an injured segment still keeps an offline region's slots without a limit, because there the time to safety counts.

## Real processes

`test/aging/age_fleet.py`, 140 nodes, 3,900 segments, 1 MB/s, new and old alternately on a shared machine:

| Seed | Injured: a299222, new | Seconds until safe | Lowest health | Traffic while aging, MB |
|---|---|---|---|---|
| 1 | 1,501, 153 | 107.2, 8.7 | 39, 49 | 281, 403 |
| 2 | 1,588, 244 | 113.2, 12.7 | 39, 49 | 274, 398 |
| 3 | 1,384, 279 | 98.5, 15.0 | 39, 48 | 287, 412 |

The gain is 8 times, against 30 in the simulator, and the traffic rises by 43%. This fleet has no outages, which in the simulator start
repairs some pieces above either threshold.

A first attempt gave 67 s against 36 s, for two reasons. All segments were uploaded at once, so they reached the threshold together and
the result depended on the phase. And the local retention of 30 s spanned about four rounds, so repairs kept the slots of long dead nodes.

`storm` with 3,000 segments at 5 MB/s took 0.884, 0.884 and 0.881 times `minimum_bytes` / limit, against 1.024, 1.021 and 1.027. All of
that is kept slots, since background repair is off there.

A cluster of a299222 with 6,000 segments lost 28 of 140 nodes and was restarted with the new programs. Its 128 segments below 60 were repaired
in 1.3 s, and every object read back after two regions were killed. The latency of customers during that repair was not measured.

## The simulator

- It starts with an unmeasured year. Its initial distribution of health was a guess that suited one grace, and a segment's cycle from one
  repair to the next takes about 10 months.
- Its steps also shrink before the loss. With steps of 3 hours, the loss met a queue of that age. On 3,000 nodes, steps of 30 minutes
  throughout halved the injured segments and changed the traffic by 0.2%.
- It took unused bandwidth for safety, and now counts the injured segments. If a node that went offline a minute ago already counts as
  missing, the last segment leaves 51 only after 17 to 25 hours. Both times are reported.

## Open

Exits of 2% a month add 6.5 PB, where copies alone would need about 3.6. The likely cause is that an exiting node that is offline for over
10 minutes has its pieces rebuilt from 29 reads each. With unequal regions, the loss of the largest (30%) takes 30 hours.

## Other fleets and settings

| Simulated variant, seed 1 | Lowest health | Time until none is injured | Lost with 3,000 more nodes | Traffic in the year |
|---|---|---|---|---|
| **Defaults** | 47 | 3.6 hours | 18 | 8.5 PB |
| The region returns after 6 hours | 47 | 3.6 hours | 18 | 6.0 PB |
| 83% full, with uploads until they are refused | 40 | 2.5 hours | 17 | 10.1 PB |
| 2% of the nodes also exit each month | 48 | 3.7 hours | 15 | 15.0 PB |
| Two regions are destroyed | 38 | 9 days | 300,000 | 12.0 PB |
| Regions of 30% down to 5%; the largest is destroyed | 45 | 30 hours | 2,700 | 9.4 PB |
| The same; the two largest, half of all nodes, are destroyed | 33 | 11 days | 23 million | 16.5 PB |
| `repair.background_threshold=0` | 40 | 3.6 days | 5,300 | 6.8 PB |
| `repair.background_threshold=56` | 44 | 42 hours | 330 | 8.1 PB |
| `repair.background_threshold=62` | 49 | 0.5 hours | 3 | 9.2 PB |
| `repair.background_grace=12h` | 45 | 25 hours | 120 | 8.4 PB |
| `repair.slot_retention=0s` | 48 | 2.7 hours | 16 | 8.9 PB |

No variant loses a sampled segment or ends with an injured one. The nearly full fleet peaks at 92% full. The region that returns
causes 0.11 PB of traffic and 4 TB of garbage, and leaves 15,000 segments in the queue, which is 3 minutes of work.

The price of background repair is 26% more repair traffic (8.5 instead of 6.8 PB a year) and 10% more stored pieces
(73 instead of 67) than with `repair.background_threshold=0`.

## The model

The audit planner, the reputation rules, the piece sampler, placement, ranking and the repair planner are the production code, on
a virtual clock. Nodes, segments and the network are modelled:

- **Nodes.** Sizes are log-normal: the largest 10% have 39% of the capacity. Each month 2% vanish and 0.2% drop everything; a new
  node replaces each. Outages average 5 minutes (70%), 4 hours (27%) or 2 days (3%). There are 7 regions and one node per subnet.
- **Segments.** Each sampled segment has 80 real slots and the mean size of 33 MB. An unmeasured year first lets the settings shape
  the distribution of health. Steps last 3 hours, and shrink to 1 minute around the loss. Reads always succeed, and repair uses all of
  its limit. A cheater's pieces count as healthy for 24 hours. Nothing is deleted, and replaced pieces free their space at once.
- **Audits.** A trial is one node, whose pieces are counted in 12 groups by size and age. The production sampler is run first,
  and how often it draws each group sets the probabilities. One planner then audits the whole fleet for an hour to measure the
  traffic. Workers and coordinators never fail, so the circuit breaker is not exercised. The
  coordinators' own attempts, which delay each failure for a timeout by about 90 s, are not modelled.

`simulate validate` runs one scenario on 160 node processes and in the model: 2,000 segments, 24 nodes killed, and then 12 nodes
that drop 10% of their pieces.

| | Real | Simulated |
|---|---|---|
| Health after the loss: 1st, 10th, 50th, 90th percentile | 42, 45, 52, 59 | 42, 45, 52, 58 |
| Segments below 52 | 928 | 954 |
| Bytes moved by repair | 56.4 MB | 55.0 MB |
| Challenges until suspension: median (range) | 72 (40 to 126) | 58 (19 to 130, 1st to 99th percentile) |
