# Repair defaults, judged by a simulated year

**Decision.** The threshold of 52, the urgent threshold and the offline grace still hold. [Readiness for a regional loss](regional-readiness.md)
replaced the region cap of 17, and added background repair. The figures below are those of a299222.

## Problem

The threshold (52), the urgent threshold (41), the region cap (17), the grace (10 min) and repairing straight to 80 were chosen by
arithmetic. `nimbara-lab simulate --compare` runs each alternative through one year: 20,000 nodes, 90 million segments (100,000
sampled), 2% churn and 0.2% cheaters a month, 97% uptime, 3,000 nodes destroyed at six months, 5 GB/s. All figures are simulated,
from seed 1, one run each; every variant draws node failures from the same seed. "Second loss" is the expected number of segments
lost if 3,000 more random nodes were destroyed at that time, computed from the health histogram.

## Straight to 80, or the worst to a safe level first

| Strategy | To floor | None below 41 | To safe | Storm | Year | Second loss at 1 h / 6 h / 24 h |
|---|---|---|---|---|---|---|
| Straight to 80 | 0 | 20 min | 4.9 d | 2.13 PB | 7.62 PB | 10,000 / 4,470 / 1,270 |
| Below 41 to 46 first | 0 | 9 min | 4.9 d | 2.13 PB | 7.62 PB | 9,620 / 4,430 / 1,280 |
| Below 46 to 52 first | 0 | 13 min | 5.3 d | 2.30 PB | 7.81 PB | 8,400 / 2,760 / 734 |
| Always to 60 only | 0 | 61 min | 7.1 d | 3.08 PB | 11.67 PB | 33,500 / 18,300 / 7,370 |

The region cap leaves no sampled segment below the floor of 35, so there is no time to floor to gain. Every repair reads 29 pieces,
so a partial one costs about 37 transfers against 70, at best half, and the reads are paid again later. Lifting the urgent segments
saves 11 minutes and at most 4% of the risk. Lifting everything below 46 cuts the risk by 16% to 42%, for 8% more bytes and time.
Always stopping at 60 is worse in every column, because the whole fleet then lives near the threshold.

**Repair stays straight to 80.** Raising the threshold to 56 cuts the same risk 13 to 15 times and needs no code.

## Settings

| Setting | Sampled lost | Lowest health | Injured | To safe | Calm rate | Year | Second loss at once |
|---|---|---|---|---|---|---|---|
| Defaults | 0 | 36 | 24 M | 4.9 d | 159 MB/s | 7.62 PB | 16,900 |
| Threshold 35 (urgent 35) | 66 (59,000 scaled) | 23 | 9 M | 2.6 d | 90 MB/s | 4.67 PB | 10.7 M |
| Threshold 44 | 0 | 31 | 15 M | 3.7 d | 119 MB/s | 5.96 PB | 756,000 |
| Threshold 48 | 0 | 34 | 19 M | 4.3 d | 136 MB/s | 6.73 PB | 129,000 |
| Threshold 56 | 0 | 41 | 31 M | 6.1 d | 187 MB/s | 8.42 PB | 1,360 |
| Region cap 13 | 0 | 39 | 23 M | 4.8 d | 158 MB/s | 7.59 PB | 6,150 |
| No region cap | 0 | 32 | 24 M | 5.0 d | 158 MB/s | 7.61 PB | 25,600 |
| No grace | 0 | 36 | 23 M | 5.0 d | 161 MB/s | 7.69 PB | 15,100 |
| Grace 24 h | 0 | 32 | 38 M | 6.5 d | 98 MB/s | 6.38 PB | 92,700 |
| Grace 24 h, urgent 35 | 0 | 32 | 38 M | 6.9 d | 98 MB/s | 6.36 PB | 92,700 |

- **Threshold 52 stays.** It is the lowest tried that keeps the floor through the loss. 56 is a good purchase for an operator who
  fears two regions at once.
- **Region cap 17 stays.** Without it the sample reaches 32, and 900 times more segments would reach lower. 13 is free here, but
  only because the model's 7 regions are nearly equal: with unequal ones it would overload the small regions.
- **Grace 10 min stays.** It saves only 2% of calm traffic at this step size; its purpose is a region that returns within minutes,
  which the model does not contain. 24 h saves 38% of calm traffic but breaks the floor, and idles repair for the first day.
- **Urgent threshold 41 stays**, on weak evidence: with a 10-minute grace it hardly matters, and yielding to customers is not
  modelled. With a 24-hour grace it cuts the second loss at 24 h from 93,800 to 36,500.

## The model

Slot lists for all 90 million segments would be 29 GB, scanned 3,200 times. A histogram alone could not run placement. So a sample
has real slot lists, and a binomial tail covers churn. The tail (1e-16 for the defaults) is dominated by its own assumption of
2,700 unseen segments at threshold minus cap, and is an overestimate near 29: it says 1,500 for threshold 44, 1,900 without a cap,
and 15 million for threshold 35, where the sample says 59,000. It does not cover unseen segments destroyed with the region itself.

A mistake: the storm first ended when a step left bandwidth unused. With a 24-hour grace that is true before repair starts, and
those rows showed 24 h to safe. The step must now also lie after the grace.

The 3-hour step sees fewer outage peaks than a checker that scans every minute, so real calm traffic will be somewhat higher.

Real cluster (160 nodes, 2,000 segments of health 52 to 70, 24 nodes killed, one run) against the model: 927 and 952 injured
segments, 62.2 and 64.0 MB moved (67,118 and 67,202 bytes a segment), and a Kolmogorov-Smirnov distance of 0.019 between the
histograms, below the 0.043 that chance exceeds one time in twenty. Churn, outages and the bandwidth limit were not compared.
