# Baseline

**Decision.** The speed work up to release a299222 was [compared with](speed-comparison.md) the commit below. Later work is compared
with a299222.

The first whole system, before any speed work, is commit `35f7ef13f0b16a0ed03a613476089535e402c8e0`.
Speed claims compare a later commit with it alternately, with the same `nimbara-lab storm` and `load` flags.

## Figures

Six consecutive runs on a 32-core AMD EPYC virtual machine with one virtual disk that ran nothing else. Its host was
contended: the virtual CPUs waited 440 to 2,200 s for the host in runs of 117 to 184 s. The wait explains most of the spread,
so the columns are ordered by it. Every run had 0 lost objects, 0 wrong objects, 0 honest nodes penalised and no failed request.

```
nimbara-lab storm --segments 30000 --calm 5s --json      # 400 nodes, 29 KiB, health 52-60, 100 writes and 300 reads a second
nimbara-lab load --operation upload --duration 4s --json # 100 nodes, 29 KiB, Go client, 16 cores, 128 requests in progress
nimbara-lab load --operation download --duration 4s --json
```

| Wait for the host, s | 443 | 632 | 890 | 1,000 | 1,004 | 2,210 |
|---|---|---|---|---|---|---|
| Injured segments | 25,983 | 26,266 | 25,869 | 25,850 | 26,376 | 26,100 |
| Seconds to safe | 7.5 | 8.3 | 14.4 | 16.3 | 16.8 | 20.2 |
| Segments repaired a second | 3,478 | 3,166 | 1,790 | 1,583 | 1,569 | 1,295 |
| CPU per segment less the calm rate, ms | 1.17 | 0.63 | 0.75 | 0.90 | 0.27 | 0.35 |
| Of that, the worker, ms | 0.68 | 0.80 | 0.76 | 0.78 | 0.78 | 0.81 |
| Calm p99, ms | 587 | 220 | 641 | 548 | 989 | 1,720 |
| Storm p99, ms | 264 | 248 | 957 | 995 | 1,481 | 1,761 |
| Uploads a second | 727 | 344 | 459 | 425 | 461 | 435 |
| CPU per upload, ms | 20.8 | 39.1 | 33.0 | 35.1 | 32.7 | 33.6 |
| Downloads a second | 3,188 | 1,619 | 2,072 | 2,105 | 2,076 | 1,921 |
| CPU per download, ms | 4.4 | 7.4 | 6.7 | 6.6 | 6.7 | 7.1 |

Detection took 4.1 to 4.3 s with the 5 s timeout. Calm uploads were acknowledged with 79.8 to 79.9 pieces.

## What the figures showed

- **The calm traffic is most of the machine.** 100 uploads and 300 downloads a second are 16,700 piece requests a second to 400
  processes, nearly all of which wake a sleeping process and half of which end in an fsync. Nodes took 80% of an upload's CPU
  and 56% of a download's. The calm p99 is queueing for a core.
- **"CPU less the calm rate" is not a usable figure near saturation.** The nodes' part came out between -0.38 and +0.48 ms.
  The guess that the customers' cost stays constant through the storm is wrong twice: frozen nodes stop costing anything,
  and a node that repair keeps awake serves customers without a wake-up and shares its fsync. These values must not be read as
  meeting the 1.5 ms target. The cost of repair needs a run with `--uploads 0 --downloads 0`; without traffic, 210 nodes took
  1.8 to 2.1 ms. `storm` now also reports `gross_cpu_ms_per_segment`, an upper bound.
- The first attempt to tag a baseline chose a commit that did not build, because a shared wiring file had been committed
  ahead of two packages that it imports.
