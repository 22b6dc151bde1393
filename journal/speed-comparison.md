# Speed comparison with the baseline

The tag `baseline` (`35f7ef13f0b16a0ed03a613476089535e402c8e0`) and a later commit ran alternately, baseline first, three times
each, without warm-up runs. Each was built with `make build` and measured by its own `nimbara-lab`. The machine was a 32-core AMD
EPYC virtual machine with 125 GiB of memory and one virtual disk, and ran nothing else. Its host has other tenants, so the tables
give each run's wait for the host's CPUs, summed over the virtual CPUs and over all commands of the run.

Cells list runs 1, 2 and 3, with the median in bold. Decimals beyond those shown were mostly truncated, not rounded.

## Repair under traffic, and 29 KiB objects at saturation

Candidate: `d97484d4d84ed97ca42045b25737756dd47b1094`.

```
bin/nimbara-lab storm --segments 40000 --calm 5s --json
bin/nimbara-lab load --operation upload --duration 4s --json
bin/nimbara-lab load --operation download --duration 4s --json
```

| Figure | Baseline | Candidate | Target |
|---|---|---|---|
| Wall time of the run, s | 136, 126, **129** | 78, 72, **73** | |
| Wait for the host's CPUs, s | 71.3, **33.8**, 6.3 | 15.3, 1.1, **1.6** | |
| Injured segments | 34,568, 35,000, **34,731** | 34,320, **34,676**, 34,792 | |
| Detection, s | 4.22, **4.25**, 4.30 | 4.21, **4.10**, 4.06 | |
| Seconds to safe | 8.64, 7.74, **7.96** | 3.74, 3.28, **3.45** | |
| Segments repaired a second | 3,997, 4,519, **4,358** | 9,159, 10,551, **10,059** | 10,000 |
| CPU per segment less the calm rate, ms | 1.39, **1.23**, 1.19 | 1.46, 1.37, **1.42** | 1.5 |
| CPU per segment including the traffic, ms | not reported | 3.20, 2.85, **2.92** | |
| Calm p99, ms | 80.7, **77.7**, 75.3 | 54.4, 47.0, **53.1** | |
| Storm p99, ms | 137, **176**, 225 | 151, **125**, 115 | 250 |
| Mean pieces at acknowledgement | **79.91**, 79.88, 79.92 | **79.90**, 79.90, 79.94 | 76 |
| Uploads a second | 742, **757**, 805 | 1,973, **2,071**, 2,264 | 375 |
| CPU per upload, ms | 20.3, **19.9**, 18.8 | 7.22, **6.80**, 6.26 | |
| Upload p50, ms | 162, **159**, 149 | 62, **60**, 54 | |
| Upload p99, ms | 380, **336**, 332 | 114, **104**, 98 | |
| Downloads a second | 3,216, **3,311**, 3,436 | 6,141, 6,981, **6,570** | 5,000 |
| CPU per download, ms | 4.31, **4.19**, 4.02 | 2.19, 1.93, **2.04** | |
| Download p50, ms | 34.8, **34.0**, 31.9 | 19.5, 17.3, **18.2** | |
| Download p99, ms | 110, 107, **108** | 50, 43, **48** | |

No command failed. Every storm had no failed request, 0 lost objects, 0 wrong objects, 0 honest nodes penalised and no segment
verified below the threshold.

- The median repair rate is 2.3 times the baseline's and 0.6% above the target; one run of three missed the target. The repair
  lasted under 4 s, with 40,000 preloaded segments instead of the default 100,000.
- The baseline waited longer for the host, but that does not explain the difference: its run with a 6 s wait repaired 4,358
  segments a second, and the candidate's run with a 15 s wait repaired 9,159.
- CPU less the calm rate understates the cost of repair ([baseline.md](baseline.md)), so that row does not show that its target is met.
- The ranges of the storm p99 overlap. The candidate's repair also fills less of the 10 s window over which that p99 is taken.
- The disk and transport floors were not measured in these runs.

## Repair alone, audits, one client and 32 MiB objects

Candidate: `0d3326717fbb0ef154cd68541270b3dd4f1bc3f2`, on a fresh machine of the same type.

```
bin/nimbara-lab storm --segments 20000 --calm 1s --uploads 0 --downloads 0 --json
bin/nimbara-lab load --duration 2s --operation audit --json
bin/nimbara-lab load --duration 2s --operation upload --concurrency 1 --json
bin/nimbara-lab load --duration 2s --operation download --concurrency 1 --json
bin/nimbara-lab load --duration 2s --operation upload --size 32MiB --max-upload 1GiB --json
bin/nimbara-lab load --duration 2s --operation download --size 32MiB --max-upload 1GiB --json
```

| Figure | Baseline | Candidate | Target |
|---|---|---|---|
| Wall time of the run, s | 97.6, **97.0**, 96.5 | **66.9**, 67.3, 66.3 | |
| Wait for the host's CPUs, s | 165.6, **23.9**, 7.2 | 19.5, **2.9**, 1.8 | |
| Injured segments | 17,520, **17,770**, 17,803 | **17,481**, 17,475, 17,594 | |
| Seconds to safe | 4.13, **3.23**, 3.16 | 1.88, **1.39**, 1.38 | |
| Segments repaired a second | 4,236, **5,500**, 5,623 | 9,261, **12,533**, 12,676 | 10,000 with traffic |
| CPU per segment less the idle rate, ms | 2.953, 2.146, **2.156** | 1.822, 1.446, **1.486** | 1.5 |
| Of that, the nodes, ms | 1.764, 1.313, **1.314** | 0.957, **0.696**, 0.690 | |
| Of that, the worker, ms | 0.933, **0.638**, 0.629 | 0.713, **0.665**, 0.654 | |
| CPU per segment including the idle rate, ms | not reported | 2.12, **1.80**, 1.79 | |
| Stripe audits a second | 1,975, **2,001**, 2,017 | 6,478, 5,808, **6,414** | |
| CPU per stripe audit, ms | 7.19, **7.04**, 6.95 | 2.02, 2.26, **2.06** | 12 |
| One client, upload p50, ms | 8.65, **8.06**, 8.02 | **6.63**, 6.85, 6.37 | 8 |
| One client, download p50, ms | 2.19, **2.11**, 1.88 | **1.81**, 1.99, 1.78 | 1.5 |
| 32 MiB uploads a second | 19.67, 19.15, **19.64** | 19.78, **18.06**, 17.42 | |
| 32 MiB upload, CPU-seconds per GiB | **19.69**, 20.68, 18.76 | 18.96, 19.68, **19.52** | 12 |
| 32 MiB downloads a second | **56.2**, 54.9, 65.8 | **72.7**, 77.1, 67.7 | |
| 32 MiB download, CPU-seconds per GiB | **8.06**, 8.29, 6.91 | **6.25**, 5.96, 6.91 | 4 |

No command failed. Every storm had 0 lost objects, 0 wrong objects, 0 honest nodes penalised and no segment verified below the
threshold.

- Three targets are missed in every run: the download p50 of one client and the CPU per GiB of both 32 MiB operations.
- The median CPU per repaired segment is 1% under its target, and the run with the longest wait for the host is 21% over it.
  The repair lasted under 2 s and the idle rate comes from a 1 s sample, so that margin is within the noise.
- 32 MiB uploads did not improve: the CPU per GiB is inside the baseline's range and the median rate is 8% lower. The
  coordinators' CPU per such upload doubled, from 16.2, 17.1 and 15.9 ms to 35.6, 36.8 and 36.8 ms; the cause was not
  investigated. Each run was only 32 uploads, 8 at a time.
- The ranges of the download p50 of one client overlap.
