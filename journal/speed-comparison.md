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
