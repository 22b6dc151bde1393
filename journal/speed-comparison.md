# Speed comparison with the baseline

**Decision.** A claim about speed compares two commits in alternating runs. [The last section](#at-v040) is the latest.
[Performance](../docs/performance.md) has the current figures.

The baseline (`35f7ef13f0b16a0ed03a613476089535e402c8e0`) and a later commit ran alternately, baseline first, three times
each, without warm-up runs. Each was built with `make build` and measured by its own `nimbara-lab`. The machine was a 32-core AMD
EPYC virtual machine with 125 GiB of memory and one virtual disk, and ran nothing else. Its host has other tenants, so the tables
give each run's wait for the host's CPUs, summed over the virtual CPUs and over all commands of the run.

Cells list runs 1, 2 and 3, with the median in bold where it is marked. The first two sections are the first comparison, whose decimals were mostly
truncated. [The second comparison](#the-second-comparison) has the figures of the release.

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

## The second comparison

Four benchmarks, each on a fresh machine, with `CGO_ENABLED=0`. **None of the four machines listed `avx512f` in `/proc/cpuinfo`**, unlike the
development machine, so the AVX-512 kernels for hashing, MACs and coding were not measured. The baseline was also slower than in the first comparison
(535 uploads a second against 757), so compare only within a table. No command failed, and no run is left out. Every storm had no failed request, 0 lost objects,
0 wrong objects, 0 honest nodes penalised and no segment verified below the threshold.

Commits after `2eb39af` were not timed. They include `1ba036e`, which changes how a repair batch draws its targets.

### Uploads, downloads and audits

Candidate: `d4d69c68a7c46b327df6d15b38082e11325be2bc`. The commands ran in this order, the baseline's without `--floor` and without the last two.

```
bin/nimbara-lab load --duration 5s --operation upload|download [--concurrency 1] --floor --json
bin/nimbara-lab load --duration 5s --operation audit --json
bin/nimbara-lab load --duration 5s --operation download --size 32MiB --floor --json
bin/nimbara-lab load --operation upload --size 32MiB --floor --json
bin/nimbara-lab floor --duration 5s --operation repair --nodes 400 --cores 32 --max-upload 1GiB --json
bin/nimbara dev up --dir DIR --nodes 100 --detach    # then RssAnon of every node after 15 s
```

Both commits then ran `BenchmarkLocate25Errors`.

| Figure | Baseline | Candidate | Floor |
|---|---|---|---|
| Wall time of the run, s | 79.8, 75.5, 79.5 | 152.8, 153.2, 153.4 | |
| Wait for the host's CPUs, s | 1.3, 0.6, 1.4 | 1.4, 0.8, 1.0 | |
| Uploads a second | 499, 535, 635 | 1,885, 1,973, 1,860 | 5,580, 5,753, 5,938 |
| CPU per upload, ms | 30.42, 28.44, 23.87 | 7.59, 7.22, 7.61 | 1.76, 1.66, 1.69 |
| Of that, the nodes, ms | 24.32, 22.83, 19.05 | 4.51, 4.33, 4.50 | |
| Upload p50, ms | 237, 224, 193 | 65.7, 63.0, 66.9 | 22.7, 22.0, 21.3 |
| Upload p99, ms | 578, 498, 411 | 116, 113, 116 | 32.6, 31.4, 30.0 |
| Downloads a second | 2,726, 2,572, 2,792 | 9,106, 9,501, 9,911 | 24,454, 28,107, 29,743 |
| CPU per download, ms | 5.16, 5.43, 5.01 | 1.53, 1.46, 1.41 | 0.73, 0.64, 0.61 |
| Download p50, ms | 41.0, 44.7, 40.0 | 13.3, 12.7, 12.3 | 4.8, 4.2, 3.9 |
| Download p99, ms | 133, 138, 130 | 28.2, 28.9, 26.9 | 12.3, 10.7, 10.2 |
| One client, upload p50, ms | 8.78, 8.14, 8.60 | 8.67, 6.79, 7.41 | 3.77, 3.30, 3.25 |
| One client, download p50, ms | 2.38, 2.17, 2.39 | 1.82, 1.54, 1.56 | 0.54, 0.52, 0.52 |
| Stripe audits a second | 1,806, 2,029, 1,669 | 6,411, 6,958, 7,118 | |
| CPU per stripe audit, ms | 7.87, 7.04, 8.50 | 2.14, 1.99, 1.93 | |
| 32 MiB downloads a second | 53.7, 64.8, 53.8 | 85.5, 82.8, 84.2 | 267, 264, 294 |
| 32 MiB download, CPU-seconds per GiB | 8.67, 7.19, 8.58 | 5.50, 5.70, 5.60 | 3.69, 3.61, 3.52 |
| 32 MiB uploads a second | 16.2, 23.8, 17.9 | 21.9, 20.4, 19.9 | 31.2, 28.6, 27.6 |
| 32 MiB upload, CPU-seconds per GiB | 29.03, 18.50, 21.52 | 16.97, 17.89, 17.62 | 14.18, 15.33, 15.12 |
| Repaired segments a second | | | 40,046, 36,422, 33,684 |
| CPU per repaired segment, ms | | | 0.62, 0.65, 0.64 |
| Idle node, median `RssAnon`, KiB | | 4,272, 4,264, 4,268 | |
| Idle node, largest `RssAnon`, KiB | | 4,484, 4,396, 4,412 | |
| Locating 25 errors in 1 column, µs | 103, 95, 84 | 88, 89, 73 | |
| Locating 25 errors in 25 columns, µs | 1,173, 891, 912 | 1,091, 961, 897 | |

- The ranges of the one-client upload overlap, and the candidate's rate of 32 MiB uploads lies inside the baseline's range. Neither is a demonstrated gain.
- The repair floor ends at its 1 GiB limit after about 1 s.

### The 100,000-segment storm

Candidate: `2eb39afd3e1684c7dd0168b9686b0f099d566853`. The baseline ran only the first command.

```
bin/nimbara-lab storm --nodes 400 --segments 100000 --json
bin/nimbara-lab storm --uploads 0 --downloads 0 --calm 2s --json
bin/nimbara-lab storm --segments 40000 --bandwidth-limit 100MB --json
bin/nimbara-lab floor --duration 5s --operation repair --nodes 400 --cores 32 --max-upload 1GiB --json
bin/nimbara-lab load --duration 5s --operation upload|download --interface s3 --json
```

| Figure | Baseline | Candidate | Without traffic | With the limit |
|---|---|---|---|---|
| Wall time of the command, s | 254, 265, 252 | 113, 108, 111 | 97, 94, 96 | 83, 84, 84 |
| Wait for the host's CPUs, all commands, s | 30.4, 9.6, 7.9 | 8.9, 5.3, 5.5 | | |
| Injured segments | 87,175, 87,358, 86,966 | 87,734, 87,611, 87,306 | 88,519, 88,156, 88,247 | 35,066, 35,111, 34,541 |
| Detection, s | 4.11, 4.10, 4.14 | 4.23, 4.19, 4.12 | 4.13, 4.37, 4.30 | 4.21, 4.19, 4.25 |
| Seconds to safe | 18.12, 15.28, 16.67 | 6.68, 6.29, 6.59 | 4.37, 4.44, 4.18 | 24.76, 24.97, 24.40 |
| Segments a second | 4,811, 5,716, 5,217 | 13,144, 13,937, 13,241 | 20,252, 19,877, 21,093 | 1,416, 1,406, 1,416 |
| CPU per segment less the calm rate, ms | 1.309, 1.226, 1.272 | 1.099, 1.034, 1.084 | 0.451, 1.369, 0.197 | 1.985, 2.188, 1.600 |
| CPU per segment, nothing subtracted, ms | not reported | 2.185, 2.023, 2.115 | 1.235, 1.460, 1.237 | 8.24, 8.55, 7.98 |
| Calm p99, ms | 81, 75, 94 | 496, 470, 548 | | 41.9, 49.4, 48.6 |
| Storm p99, ms | 261, 220, 338 | 196, 203, 208 | | 154, 275, 204 |
| Peak, MB/s | 381, 436, 428 | 880, 933, 886 | 1,352, 1,333, 1,410 | 96.6, 96.9, 96.8 |
| Time over minimum | | | | 1.043, 1.050, 1.046 |
| Mean pieces at acknowledgement | 79.88, 79.90, 79.90 | 79.88, 79.91, 79.90 | | 79.95, 79.88, 79.95 |

| Other commands | Operations a second | CPU, ms | p99, ms |
|---|---|---|---|
| Repair floor | 33,923, 26,805, 36,783 | 0.697, 0.663, 0.625 | |
| S3 uploads | 1,884, 1,871, 1,936 | 7.61, 7.65, 7.31 | 112, 114, 112 |
| S3 downloads | 8,059, 7,147, 7,019 | 1.73, 1.95, 2.00 | 32, 36, 37 |

- The rate is 2.5 times the baseline's, and every run meets the targets for the rate, the CPU time and the storm p99.
- Without traffic, subtracting the calm rate gave the nodes a negative cost in two runs (-0.19 and -0.43 ms), so they were busy during the 2 s
  after the preload. Only the figure with nothing subtracted is meaningful.
- **With the limit, the storm p99 is 3.7, 5.6 and 4.2 times the calm p99, against a target of 2.** Earlier runs that met the target on a loaded
  machine had a high calm p99, 248 ms in one. But [repair-speed.md](repair-speed.md) also has an older build at 44 and 43 ms.
- **The calm p99 at 100,000 segments is six times the baseline's.** Runs of `32863fa` had 36 to 41 ms, and one of `1ff6cdb` had 516 ms.

### A wrong guess about both p99 figures

A local cluster collects garbage every 10 s, and the baseline has no collection, so that was the first suspect. The candidate, again `2eb39af`,
ran with `--set gc.interval=24h`. It alternated with `1ff6cdb393c197297454d9b444e0c3afd14ba41e`, which precedes the second round of repair work
and ran with the default interval. The 100,000-segment storm ran in rounds 2 and 3 only.

| Figure | `1ff6cdb`, with the limit | Candidate, with the limit | Candidate, 100,000 segments |
|---|---|---|---|
| Wait for the host's CPUs, all commands, s | 13.4, 2.6, 1.8 | 3.1, 2.7, 9.2 | |
| Segments a second | 1,394, 1,402, 1,413 | 1,406, 1,425, 1,418 | 12,071, 14,408 |
| Time over minimum | 1.056, 1.054, 1.045 | 1.051, 1.038, 1.041 | |
| Calm p99, ms | 45, 38, 36 | 37, 34, 43 | 661, 362 |
| Storm p99, worst 10 s, ms | 372, 112, 249 | 165, 198, 169 | 183, 185 |
| Read p50, calm, ms | 4.9, 3.8, 3.6 | 4.3, 3.6, 3.7 | 3.7, 3.7 |
| Read p50, whole storm, ms | 5.3, 4.4, 4.2 | 4.7, 4.2, 4.2 | 9.0, 7.2 |
| Read p99, calm, ms | 12, 8, 8 | 10, 8, 8 | 660, 332 |
| Read p99, whole storm, ms | 264, 37, 93 | 67, 101, 74 | 86, 55 |
| Write p50, calm, ms | 16.0, 12.4, 11.7 | 14.0, 12.2, 13.0 | 12.5, 12.7 |
| Write p50, whole storm, ms | 18.4, 14.6, 13.9 | 17.5, 15.5, 15.6 | 38.6, 32.2 |
| Write p99, calm, ms | 62, 54, 53 | 63, 51, 55 | 661, 418 |
| Write p99, whole storm, ms | 243, 137, 234 | 151, 152, 160 | 208, 212 |

Collection causes neither, and the miss under a limit predates the second round. In both cases the p50 barely moves while the p99 of reads rises with
that of writes, which suggests short stalls of something that they share, such as the coordinators or the gateway, rather than the nodes' disk queue.
That guess was wrong too.

### The cause: the nodes' scrub

A patched lab printed every request's time and latency, beside each role's CPU time in steps of 0.2 s. In a run with the limit, all slow reads fell in one
stall of 0.5 s, 60 s after the nodes had started. The nodes' CPU time rose sevenfold in it, with 465,000 page faults. Each node's first scrub step read up to
16 MiB at full speed, and all 400 did so at once. That minute ends in the storm after a preload of 40,000 segments, and probably in the calm after one of 100,000.

`a7ad97e` spreads a step over 30 s, in bursts of 128 KiB with random pauses, and starts the first step after 30 to 90 s. The scrub reads the same
amount, and still overlaps the measured storm. The two changes were not separated on an idle machine. With the pauses alone, one run beside a test suite
had a read p99 of 26 ms instead of 207, but a write p99 of 501 ms while the disk was saturated.

`52a1a18` and `a7ad97e` alternated on an idle machine. Every run was verified and had no failed request.

| Figure | `52a1a18`, with the limit | `a7ad97e`, with the limit | `a7ad97e`, 100,000 segments |
|---|---|---|---|
| Wait for the host's CPUs, all commands, s | 172, 1.3, 17 | 6.6, 7.7, 128 | |
| Segments a second | 1,399, 1,416, 1,419 | 1,410, 1,412, 1,417 | 10,463, 13,301, 12,689 |
| Time over minimum | 1.057, 1.048, 1.041 | 1.047, 1.043, 1.044 | |
| CPU per segment less the calm rate, ms | 2.03, 2.28, 2.94 | 1.81, 1.79, 2.05 | 1.47, 1.22, 1.18 |
| CPU per segment, nothing subtracted, ms | 9.98, 8.30, 8.93 | 8.15, 8.24, 9.19 | 2.68, 2.17, 2.38 |
| Calm p99, ms | 104, 34, 43 | 39, 41, 56 | 46, 38, 67 |
| Storm p99, worst 10 s, ms | 497, 237, 321 | 58, 63, 101 | 235, 189, 224 |
| Storm p99 over calm p99 | 4.8, 7.0, 7.4 | 1.5, 1.5, 1.8 | |

The uncapped rate is lower than the 13,144 to 13,937 above. The machine differed, and part of the scrub now runs during the storm; the two were not told apart.

### Tails, combined faults and breadth

Only `fac932c516d814e8ba65d6d49ae0e42ca2d9ac5a` ran, whose put window had a queue delay of 18 ms instead of 30. The runs waited 9.3, 116.5 and 20.7 s
for the host's CPUs. `breadth --json` ran in the first only, and [the summary](#one-customer-one-operation-at-a-time) has its transfers, listings and deletes. Creating its 1 million keys took 21.7 s.

| `tails --json`, no errors | Write p50 / p99 / p99.9, ms | Read p50 / p99 / p99.9, ms | Pieces at acknowledgement |
|---|---|---|---|
| Calm | 11.2 / 21.6 / 23.0; 13.2 / 27.3 / 29.9; 13.0 / 25.1 / 27.4 | 3.1 / 8.4 / 9.8; 3.6 / 9.2 / 11.8; 3.6 / 10.1 / 14.0 | 80.0; 80.0; 79.9 |
| Hot key | 10.9 / 21.6 / 23.0; 13.3 / 28.2 / 32.0; 13.6 / 27.4 / 29.7 | 2.9 / 8.1 / 9.5; 3.5 / 9.1 / 13.9; 3.6 / 10.8 / 18.6 | 80.0; 80.0; 80.0 |
| Frozen region | 10.2 / 21.4 / 23.2; 12.8 / 25.4 / 28.2; 12.9 / 26.0 / 31.0 | 2.8 / 6.1 / 8.3; 3.4 / 7.6 / 10.0; 3.4 / 8.6 / 15.7 | 68.0; 68.1; 68.0 |
| Slow nodes | 10.4 / 20.3 / 23.0; 11.8 / 22.0 / 24.4; 12.1 / 23.9 / 26.1 | 2.8 / 8.6 / 11.5; 3.2 / 8.8 / 12.3; 3.3 / 9.1 / 12.4 | 75.8; 76.4; 76.0 |
| Dead leader | 10.4 / 21.3 / 24.4; 13.3 / 28.2 / 30.7; 12.3 / 26.4 / 30.4 | 2.9 / 7.5 / 31.6; 3.4 / 11.3 / 37.9; 3.5 / 8.8 / 40.5 | 80.0; 80.0; 80.0 |

| `storm --segments 40000 --kill-leader --second-loss --cheaters --json` | Runs |
|---|---|
| Injured segments | 36,686, 36,600, 36,600 |
| Seconds to safe | 7.90, 7.58, 7.14 |
| Segments a second | 4,643, 4,828, 5,129 |
| Calm p99, ms | 59, 113, 69 |
| Storm p99, ms | 157, 190, 167 |
| Cheaters caught, of 4 | 4, 4, 4 |

## Summary at release a299222

These tables summarise the second comparison, which names the commit of each run. A cell is the median of three runs, with the worst in
parentheses. The targets are those of that time.

### Repair of a regional loss

```
nimbara-lab storm --nodes 400 --segments 100000 --json                     # with traffic
nimbara-lab storm --uploads 0 --downloads 0 --calm 2s --json               # without traffic
nimbara-lab storm --segments 40000 --bandwidth-limit 100MB --json          # with a limit
nimbara-lab storm --segments 40000 --kill-leader --second-loss --cheaters --json
```

`storm` preloads 29 KiB segments, runs 100 writes and 300 reads a second through S3 in an open loop, and freezes a region with 15% of the
nodes, which injures 87% of the segments. Time to safe runs from the first node marked offline until a scan finds no segment below the
threshold. It then verifies every piece and reads every object. No run had a failed request, a lost or wrong object, or a penalised honest node.

| Run | Figure | 35f7ef1 | Release | Floor | Ratio | Target |
|---|---|---|---|---|---|---|
| With traffic | Segments a second | 5,217 (4,811) | **12,689** (10,463) | 33,923 | 0.37 | 10,000 |
| | Time to safe, s | 16.7 (18.1) | 6.9 (8.3) | | | |
| | CPU per segment less the calm rate, ms | 1.27 (1.31) | 1.22 (1.47) | 0.66 | 1.8 | 1.5 |
| | CPU per segment including the traffic's, ms | | 2.38 (2.68) | | | |
| | Storm p99, worst 10 s, ms | 261 (338) | 224 (235) | | | 250 |
| | Calm p99, ms | 81 (94) | 46 (67) | | | |
| | Mean pieces at acknowledgement | 79.9 (79.9) | 79.9 (79.9) | | | 76 |
| Without traffic | Segments a second | | 20,252 (19,877) | 33,923 | 0.60 | |
| | CPU per segment, nothing subtracted, ms | | **1.24** (1.46) | 0.66 | 1.9 | 1.5 |
| With a limit | Time to safe over minimum bytes / limit | | 1.04 (1.05) | 1 | 1.04 | 1.15 |
| | Peak, MB/s | | 96.7 (96.8) | | | 100 |
| | Calm p99, ms | | 41 (56) | | | |
| | Storm p99, ms | | 63 (101) | | | |
| | Storm p99 over calm p99 | | 1.5 (1.8) | | | 2 |
| Leader killed, second loss, cheaters | Segments a second | | 4,828 (4,643) | | | |
| | Storm p99, ms | | 167 (190) | | | |
| | Cheaters caught | | 4 of 4 | | | |

- The release's runs with traffic are from another machine than the baseline's. The build that alternated with the baseline, which lacked the
  paced scrub, repaired 13,241 (13,144) segments a second.
- The disk limits the rate under traffic: beside the customers' syncs, a bare program appended 14,000 to 16,000 segments a second on another machine.
  The floor above has no traffic.
- Take the CPU cost of repair from `gross_cpu_ms_per_segment` of a run without traffic. `cpu_ms_per_segment` subtracts the calm rate, which is often too high.
- Repair is slower on a machine with other work: see [repair-speed.md](repair-speed.md).

### Uploads, downloads and audits

```
nimbara-lab load --nodes 100 --operation upload|download|audit [--size 32MiB] [--concurrency 1] [--interface s3] --duration 5s --floor --json
```

`load` saturates one operation on 29 KiB objects by default. All its processes share 16 cores, and CPU time is their sum, the benchmark's included.
Omit `--floor` for audits. The 32 MiB upload ran without `--duration`, until the default `--max-upload` of 3 GiB, and needs 9.3 GB of disk.

| Figure | 35f7ef1 | Release | Floor | Ratio | Target |
|---|---|---|---|---|---|
| Uploads a second | 535 (499) | 1,885 (1,860) | 5,753 | 0.33 | 375, or 0.85 of the floor |
| CPU per upload, ms | 28.4 (30.4) | 7.6 (7.6) | 1.7 | 4.5 | |
| Downloads a second | 2,726 (2,572) | 9,501 (9,106) | 28,107 | 0.34 | 5,000 |
| CPU per download, ms | 5.2 (5.4) | 1.46 (1.53) | 0.64 | 2.3 | |
| Uploads a second through S3 | | 1,884 (1,871) | | | 375 |
| Downloads a second through S3 | | 7,147 (7,019) | | | 5,000 |
| One client, upload p50, ms | 8.6 (8.8) | 7.4 (8.7) | 3.3 | 2.2 | 8: missed in one run |
| One client, download p50, ms | 2.38 (2.39) | 1.56 (1.82) | 0.52 | 3.0 | 1.5: **missed** |
| 32 MiB upload, CPU-seconds per GiB | 21.5 (29.0) | 17.6 (17.9) | 15.1 | 1.17 | 12: **missed** |
| 32 MiB download, CPU-seconds per GiB | 8.6 (8.7) | 5.6 (5.7) | 3.6 | 1.55 | 4: **missed** |
| CPU per 80-node stripe audit, ms | 7.9 (8.5) | 2.0 (2.1) | | | 12 |
| Locating 25 shares that are wrong in a common byte, ms | 0.10 (0.10) | 0.09 (0.09) | | | 0.5 |
| The same, each wrong in a different byte, ms | 0.91 (1.17) | 0.96 (1.09) | | | 0.5: **missed** |
| Idle, empty node, anonymous memory, MiB | | 4.2 (4.4) | | | 8 |

The last rows come from `go test ./internal/coding/erasure -run '^$' -bench Locate25Errors`, and from `RssAnon` 15 s after `nimbara dev up --nodes 100`.

| Miss | Cause |
|---|---|
| One-client download | One gRPC call for the record takes 44% of the time, mostly in thread wake-ups. The floor has no metadata. |
| 32 MiB upload | The target is below the floor: 2.76 bytes are encrypted by TLS, hashed twice and written for each byte of the object. |
| 32 MiB download | It makes 290 calls where the floor makes 29, because windows bound memory and allow hedging. |
| Locating errors, worst case | Each byte column needs another decoding round. With AVX-512 it took 0.34 ms in an earlier run. |

The saturated rates depend on batching: concurrent requests to one node share a write and a sync. Expect a higher cost per request
when each node is mostly idle, as in a large fleet.

### The slowest requests

```
nimbara-lab tails --json
```

The Go client sends 100 writes and 300 reads a second of 29 KiB objects to 100 nodes, in an open loop. Each
scenario lasts 4 s, so p99.9 is the slowest or second slowest request. No request failed.

| Scenario | Write p50 / p99 / p99.9, ms | Read p50 / p99 / p99.9, ms | Pieces at acknowledgement |
|---|---|---|---|
| Calm | 13 / 25 (27) / 27 (30) | 3.6 / 9.2 (10) / 12 (14) | 80.0 |
| One key receives all reads, overwrites and deletes | 13 / 27 (28) / 30 (32) | 3.5 / 9.1 (11) / 14 (19) | 80.0 |
| One region of 7 frozen, before detection | 13 / 25 (26) / 28 (31) | 3.4 / 7.6 (8.6) / 10 (16) | 68.1 |
| 5% of the nodes answer after 500 ms | 12 / 22 (24) / 24 (26) | 3.2 / 8.8 (9.1) / 12 (12) | 76.0 |
| The control leader's process is killed | 12 / 26 (28) / 30 (31) | 3.4 / 8.9 (11) / 38 (41) | 80.0 |

### One customer, one operation at a time

```
nimbara-lab breadth --json
```

S3 is the AWS SDK for Go with a single `PutObject`. The CLI starts one process per operation and moves the content through pipes.
This is **one run**. Small transfers and range reads are medians of repetitions, and reads come from the nodes' page cache.

| Operation | S3 | Go client | CLI |
|---|---|---|---|
| 1 KiB upload / download, ms | 9.2 / 3.0 | 6.9 / 1.9 | 75 / 55 |
| 1 MiB upload / download, ms | 19 / 7.4 | 15 / 5.9 | 75 / 59 |
| 16 MiB upload / download, ms | 76 / 21 | 48 / 15 | 144 / 88 |
| 512 MiB upload / download, MiB/s | 438 / 1,449 | 618 / 1,504 | 387 / 787 |
| Range of 4 KiB / 1 MiB, ms | 3.3 / 5.5 | 2.7 / 5.1 | 59 / 64 |
| List 1 million keys, s | 21 | 3.3 | 5.5 |
| List them with a delimiter, as 10,002 prefixes, s | 0.24 | 0.20 | 0.35 |
| List and delete 333,333 keys, s | 13 | 3.1 | 4.3 |

Uploads through S3 and the CLI also compute the MD5 ETag, which limits one stream.

### Single runs of earlier builds, on a loaded machine

| Workload | Result |
|---|---|
| `breadth --sizes 5GiB --interfaces s3 --keys 0` (14 GiB of disk) | Upload 269 MiB/s, download 1,276 MiB/s |
| `storm --nodes 140 --size 64MiB --segments 30`, without traffic | 12 to 15 segments a second; the worker peaked at about 900 MiB (target 1 GiB) |
| A node with 10 million pieces | See [the node's manual](../docs/node.md) |

## After the redesign for real links

Three fresh machines without GFNI: one for the coordinator, one for `load`, and one for the rest. Commits alternated, a299222 first.
[Performance](../docs/performance.md) has the commands, but `coordinator` ran for 20 s. No command failed, and no run is left out. 35f7ef1 ran once, after the candidate.

| `coordinator`, 3 million segments | a299222 | e6a8115 |
|---|---|---|
| Wait for the host's CPUs, s | 15, 19, 4 | 7, 3, 292 |
| Cores | 18.74, 17.69, 17.79 | 13.77, 12.82, 12.48 |
| Idle cores | 1.88, 1.45, 1.51 | 1.91, 1.84, 1.77 |
| p50, ms | 5.57, 4.20, 3.21 | 4.81, 4.68, 34.4 |
| p99, ms | 684, 53, 29 | 15.8, 14.4, 670 |
| Errors | 0, 0, 0 | 0, 0, 0 |
| Largest resident memory, GB | 3.88, 3.80, 3.77 | 5.43, 5.92, 5.56 |
| Scan, s | 0.25, 0.25, 0.25 | 0.82, 0.68, 0.52 |

| `load` | 35f7ef1 | a299222 | 21a50b3 |
|---|---|---|---|
| Wait for the host's CPUs, s | in run 2 | 0.2, 0.1, 0.1 | 10, 0.7, 0.4 |
| 29 KiB uploads a second | 628 | 1,593, 1,852, 2,025 | 1,498, 1,472, 1,142 |
| CPU per upload, ms | 24.03 | 9.13, 7.70, 7.06 | 9.90, 10.03, 12.49 |
| Of that, the nodes | 19.19 | 5.56, 4.55, 4.23 | 6.30, 6.32, 7.61 |
| Of that, the client | 3.05 | 1.99, 1.82, 1.66 | 2.20, 2.27, 2.86 |
| 29 KiB downloads a second | 2,802 | 8,650, 9,048, 9,812 | 8,352, 8,863, 9,611 |
| CPU per download, ms | 4.98 | 1.61, 1.52, 1.40 | 1.69, 1.54, 1.42 |
| `internet`, 32 MiB PUT, ms | | | 401, 384, 383 |
| Its p99 with content generation, ms | | | 745, 760, 756 |
| Its mean pieces; link ratio | | | 78.8, 80, 80; 1.02, 1.00, 1.00 |
| `internet`, 32 MiB GET, ms | | | 203, 174, 190 |
| Its link ratio | | | 1.03, 1.02, 1.03 |

Each `internet` run had only 12 PUTs or 25 to 28 GETs.

| `storm`, 100,000 segments of 29 KiB | 35f7ef1 | a299222 | 21a50b3 |
|---|---|---|---|
| Wait for the host's CPUs, s | in run 3 | 7, 2, 69 | 2, 47, 614 |
| Injured segments | 87,849 | 88,013, 87,742, 87,766 | 92,438, 93,039, 92,947 |
| Seconds to safe | 24.24 | 7.68, 6.03, 6.31 | 8.50, 8.24, 29.75 |
| Segments a second | 3,624 | 11,464, 14,545, 13,905 | 10,878, 11,288, 3,124 |
| CPU per segment, nothing subtracted, ms | | 2.53, 1.97, 2.04 | 2.63, 2.46, 7.73 |
| The worker's, less the calm rate, ms | 0.66 | 0.52, 0.45, 0.46 | 0.60, 0.58, 1.03 |
| Worker's peak, MiB | | | 2,128, 2,189, 2,070 |
| Calm p99, ms | 84 | 47, 29, 42 | 56, 48, 59 |
| Storm p99, ms | 342 | 197, 155, 172 | 155, 181, 2,038 |

The wait of 614 s is the sum over the third storm, the storm of 35f7ef1 and the failover run below. Contention is therefore the
probable cause of that slow storm, but not a proven one.

### Where uploads lost their speed

One further run of `load --duration 5s` each. The counts are from `/proc/diskstats`, and include the cluster's start.

| Figure | a299222 | 21a50b3 |
|---|---|---|
| Uploads a second: disk; tmpfs | 1,649; 2,195 | 1,279; 2,760 |
| Nodes' CPU per upload, ms: disk; tmpfs | 5.42; 3.78 | 6.83; 2.87 |
| Disk writes; flushes per upload | 27; 2.2 | 46; 3.4 |

The loss appears only on disk, which is why [a comparison on tmpfs](transfer-scheduler.md#measurements) missed it. The nodes' extra
1.8 ms is 22 µs a put, close to the 28 µs that the [removed sync thread](disk-faults.md) had saved. The extra writes suggest that fewer
puts share a sync, too. Neither cause was isolated.

### Failover

`coordinator --segments 1000000 --duration 5s` ran once at 21a50b3, on the contended host: `failover_seconds` 2.35, `catch_up_seconds` 9.66,
14.2 cores, a p99 of 45 ms, 6.5 GB and no errors. The target for the stall is 0.5 s, and its cause was not investigated.
10 million segments were not run.

### Transfers at several commits

The manual had these medians, with the worst run in parentheses, until all were measured on one commit. Its figures for repair are in
[repair-worker.md](repair-worker.md#the-result), and those for kilobyte uploads in [small-put-cost.md](small-put-cost.md#result).

| Figure | GET | Target | PUT | Target | Commit |
|---|---|---|---|---|---|
| 1 GiB, one stream, MB/s | 911 (795) | 400 | 424 (381) | 300 | GET 3e89eab, PUT 5bd6c12 |
| 16 parallel 32 MiB objects, MB/s | 1,647 (1,635) | 900 | 675 (561) | 450 | GET 3e89eab, PUT e8971af |
| 32 MiB, ms | 190 (203) | 230 | 356 (356) | 450 | GET 21a50b3, PUT 5bd6c12 |
| 1 MiB, ms | 93 (93) | 120 | 100 (101) | 130 | GET 5bd6c12, PUT e8971af |
| Bytes on the links over useful bytes, 1 MiB | 1.01 (1.01) | 1.1 | | | 5bd6c12 |
| Bytes on the links over useful bytes, 32 MiB | 1.03 (1.03) | 1.1 | 1.00 (1.02) | 1.1 | 21a50b3 |
| Mean pieces listed per segment, 32 MiB | | | 80 (78.8) | 78 | 21a50b3 |

### Real TCP

These medians are from commit 2f37121 and 150 nodes on separate virtual machines, with the `internet` links, 1% packet loss, 1,500-byte packets
and disks of 150 operations a second. Each gateway's and worker's machine carried only about 42 MB/s. [real-tcp.md](real-tcp.md) has the method.
They were not measured again.

| | Nimbara | Plain TCP with BBR on the same links |
|---|---|---|
| 32 MiB GET / PUT, ms | 817 / 2,455 | 517 / 2,096 |
| 1 MiB GET / PUT, ms | 204 / 303 | 90 / 177 |
| Repair by 6 workers, MB/s, one run | 255, or 201 with the control leader killed | 248 |

## At 835e103

[Performance](../docs/performance.md) has the commands. Three fresh machines without AVX-512 or GFNI ran them, with Go 1.26.8, `CGO_ENABLED=0` and
transparent huge pages set to `madvise`. Commits alternated, a299222 first, without warm-up runs. The first two machines ran 840cb3c, before its
child 835e103 existed. Later commits were not timed. No run is left out. A wait is the sum over the virtual CPUs and all commands of a round,
and is followed by the round's duration.

### Kilobyte pieces

| Figure | 35f7ef1 | a299222 | 840cb3c |
|---|---|---|---|
| Wait for the host's CPUs, s | in the last round | 63 in 134, 20 in 126, 11 in 125 | 16 in 108, 40 in 105, 39 in 373 |
| Uploads a second | 700 | 1,836, 2,066, 2,059 | 1,997, 2,409, 2,178 |
| CPU per upload, ms | 21.7 | 7.84, 6.77, 6.77 | 7.29, 6.05, 6.58 |
| Of that, the nodes | 17.3 | 4.63, 4.00, 4.04 | 4.31, 3.62, 3.94 |
| Downloads a second | 3,014 | 8,770, 9,585, 10,091 | 9,468, 9,648, 8,868 |
| CPU per download, ms | 4.61 | 1.58, 1.43, 1.36 | 1.44, 1.41, 1.55 |
| Of that, the client | 1.45 | 0.72, 0.66, 0.63 | 0.77, 0.76, 0.82 |
| Injured segments | 87,754 | 87,590, 87,642, 87,339 | 92,974, 93,144, 92,958 |
| Seconds to safe | 15.9 | 9.16, 6.90, 6.56 | 8.47, 7.55, 7.43 |
| Segments a second | 5,528 | 9,566, 12,696, 13,316 | 10,978, 12,339, 12,508 |
| CPU per segment, nothing subtracted, ms | | 2.87, 2.20, 2.07 | 2.52, 2.32, 2.32 |
| The worker's, less the calm rate, ms | 0.53 | 0.55, 0.48, 0.46 | 0.49, 0.46, 0.46 |
| Worker's peak, MiB | | | 2,097, 2,040, 2,053 |
| Calm p99, ms | 87 | 42, 43, 51 | 70, 49, 53 |
| Storm p99, ms | 207 | 254, 177, 134 | 197, 216, 178 |

The ranges of all three rates overlap, so none of their differences from a299222 is demonstrated. The same holds for the higher p99.

### Repair and transfers on `internet` links

| Figure | a299222 | 835e103 |
|---|---|---|
| Wait for the host's CPUs, s | 101 in 268, 9 in 120 | 24 in 329, 969 in 253, 19 in 393 |
| Injured segments | 260, 257 | 278, 274, 278 |
| Useful MB/s | 146, 234 | 1,599, 1,486, 1,652 |
| Seconds to safe | 127, 78 | 10.7, 11.3, 10.3 |
| Worker's peak, MiB | 957, 925 | 2,393, 2,394, 2,394 |
| Worker's CPU-seconds per GB | 4.55, 3.78 | 4.00, 3.62, 3.45 |
| Slowest sixth | 1.00, 0.95 | 0.95, 0.90, 0.88 |
| Link bytes over useful bytes | 1.02, 1.02 | 1.03, 1.03, 1.03 |
| Segments verified below the threshold | 1, 2 | 0, 0, 0 |

- **Every run misses 1,700 MB/s**, also in the two quiet rounds. On other machines, 464e4b6 reached 1,835 to 1,976 and 69a09b7 1,459 to 1,920. Those commits did not
  alternate with this one, so a regression is not excluded. On the development machine, alternating runs took 10.1 to 11.5 s to safe at about 840cb3c and 10.3 to 14.1 s
  at cab667a, which precedes the latest changes to the worker. There, the start took 2 s and the last puts 1 to 4 s.
- a299222's third run was omitted for time. Its two runs lost no object, but failed the verification, which its earlier runs had skipped. The cause was not investigated.

| 835e103, the same rounds | Requests | `transfer_p50_ms` | `transfer_p99_ms` | MB/s, with generation and comparison | Link ratio |
|---|---|---|---|---|---|
| 1 GiB GET | 4, 3, 4 | 1,113, 1,697, 1,233 | 1,209, 1,875, 1,282 | 760, 511, 704 | 1.01, 1.01, 1.01 |
| 1 GiB PUT | 2, 2, 2 | 2,530, 3,146, 2,608 | 2,750, 4,078, 2,611 | 204, 180, 205 | 1.00, 1.00, 1.01 |
| 16 parallel GETs | 289, 160, 288 | 244, 484, 252 | 519, 886, 532 | 1,868, 1,012, 1,805 | 1.01, 1.02, 1.01 |
| 16 parallel PUTs | 96, 92, 96 | 638, 845, 660 | 1,031, 1,811, 985 | 736, 523, 695 | 1.00, 1.00, 1.00 |
| 32 MiB GET | 33, 33, 35 | 136, 143, 134 | 225, 209, 274 | 217, 216, 230 | 1.01, 1.01, 1.01 |
| 32 MiB PUT | 14, 13, 14 | 356, 367, 357 | 367, 512, 365 | 92, 86, 92 | 1.00, 1.00, 1.00 |
| 1 MiB GET | 63, 62, 68 | 92, 94, 93 | 101, 97, 100 | 13, 13, 14 | 1.01, 1.01, 1.01 |
| 1 MiB PUT | 50, 51, 49 | 100, 99, 103 | 105, 103, 126 | 10, 11, 10 | 1.01, 1.01, 1.01 |

Uploads listed a mean of 80 pieces, except for 79.5 (1 GiB) and 79.8 (16 parallel) in the third round.

### Coordinator

The first two rounds ran 840cb3c on one machine, and the third ran 835e103 on another. The coordinator packages are the same in both.

| Figure | a299222 | 840cb3c, 840cb3c, 835e103 |
|---|---|---|
| Wait for the host's CPUs, s | 202 in 103, 45 in 92, 101 in 268 | 352 in 349, 378 in 351, 24 in 329 |
| Cores | 15.6, 17.9, 17.9 | 11.7, 11.4, 11.8 |
| Idle cores | 1.42, 1.49, 1.31 | 1.78, 1.42, 1.57 |
| p50, ms | 296, 3.8, 5.8 | 5.4, 5.9, 4.9 |
| p99, ms | 11,813, 52, 86 | 336, 547, 13.2 |
| Errors | 110,027, 0, 0 | 0, 0, 0 |
| Largest resident memory, GB | 3.89, 3.83, 3.82 | 5.27, 5.24, 5.24 |
| Scan, s | 0.38, 0.25, 0.22 | 0.60, 0.37, 0.50 |

The p99 follows the wait, as in earlier comparisons, but each wait includes other commands, so contention is only the probable cause.
69b446c took [9.9 to 10.3 cores](coordinator-cost.md#what-remains) on another machine. The difference is not explained.

### The write stall after a kill

`coordinator --segments 10000000 --duration 5s` ran twice at 840cb3c and gave no result: a timeout of 240 s around the command ended it about
45 s into the catch-up of the emptied replica. Loading had taken 65 to 68 s, and garbage collection 65 s.

A patched lab of 835e103 then omitted collection, catch-up and the regional loss. It killed the control leader three times, and between the kills restarted it on
its own data and waited for the replicas. The coordinators were unpatched. Without faults, they took 9.0 cores at a p99 of 7.5 ms.

| Figure | Kills |
|---|---|
| Longest upload, ms | 191, 282, 185 |
| p99 around the kill, ms | 30, 67, 72 |
| Errors | 0, 0, 0 |

The patched lab panicked after printing these. The patch does not restart the last killed coordinator, which the cleanup expects to be running.

### Simulations

At 840cb3c, seed 1 ran with `--variant two-regions,unequal`, and seeds 2 and 3 with `--skip-detection`.

| Figure | Before | 840cb3c |
|---|---|---|
| Hours until none is injured | 3.4, 3.5, 3.4 | 3.4, 3.5, 3.4 |
| The same with unequal regions | 30 | 33 |
| Suspension at 10% dropped, "not found" | 17 min | 14 min |
| At 1%: "not found"; stall; offline | 6.0; 3.2; 22 h | 5.3; 3.1; 21 h |

A new node that drops its oldest or newest 1% takes 6.3 or 6.4 h. The variant `two-regions` loses no sampled segment, but its expected loss is 1,980.
That estimate assumes that segments outside the sample have the lowest health that placement allows.

## At v0.4.0

[Performance](../docs/performance.md) has the commands. Five fresh machines ran them, each with one pair of commits in turn, ad2f78fe first and without warm-up runs. Cells list runs 1, 2 and 3.
`load`, `coordinator` and the runs on emulated disks used each commit's own lab. In the others the newer lab drove ad2f78fe's programs with `--binaries`.
No storm had a failed request, a lost or wrong object, or a penalised honest node. Ratios of latencies are from the loss to the end of the repair, unless a row says otherwise.

| Commit | Runs | Wait for the host's CPUs, s: ad2f78fe; that commit |
|---|---|---|
| 44c2fd4f | Transfers, kb-upload, kb-download | 12, 8, 7; 12, 5, 7 |
| fd4212c8 | hdd, random, loss30, cap, and ad2f78fe's slow and home | 7, 3, 17; 3, 4, 13 |
| c86c4c17 | coordinator, churn, listing | 16, 7, 8; 23, 5, 5 |
| d861027a | node, big, region, zone0, and the current slow and home | 40, 10, 21; 47, 16, **1,978** |
| 6ea4e398 | small | 4, 3, 1; 9, 1, 1 |

| Run | Figure | ad2f78fe | d861027a |
|---|---|---|---|
| big | Useful MB/s | 1,691, 1,886, 1,918 | 1,784, 1,771, 1,020 |
| big | Worker's CPU-seconds per GB | 3.9, 3.4, 3.3 | 3.0, 3.1, 3.4 |
| big | Worker's peak memory, GiB | 2.34, 2.34, 2.34 | 2.33, 2.34, 2.34 |
| big | Share of the slowest sixth of the nodes, over the mean | 0.94, 0.91, 0.74 | 0.68, 0.91, 0.97 |

| Run | Figure | ad2f78fe | d861027a |
|---|---|---|---|
| region | Time to safe with the region alone, s |  | 4.2, 4.9, 7.3 |
| zone0 | Time to safe without zone 0 too, over that median |  | 0.93, 0.97, 1.48 |
| zone0 | Groups without a quorum |  | 0, 0, 0 |
| zone0 | Failed requests, % |  | 0.0, 0.0, 0.0 |
| zone0 | From the loss to five voters in every group, less `coordinator.replace_after`, s |  | 5.3, 5.3, 5.4 |
| zone0 | Customers' p99 before the loss, ms |  | 204, 203, 231 |
| zone0 | The same in the worst 10 s |  | 420, 382, 963 |

| Run | Figure | ad2f78fe | d861027a |
|---|---|---|---|
| slow | `slow`: read p50 | 3.14, 3.12, 3.15 | 1.41, 1.40, 1.41 |
| slow | `slow`: read p99 | 2.42, 2.42, 2.43 | 1.09, 1.11, 1.17 |
| slow | `slow`: write p50 | 2.15, 1.96, 2.11 | 0.96, 0.92, 1.03 |
| slow | `slow`: write p99 | 2.26, 2.30, 2.20 | 1.13, 1.21, 1.24 |
| slow | `slow`: repair time over what the links need | 1.21, 1.23, 1.21 | 1.26, 1.23, 1.22 |
| loss30 | `slow`, 30% lost: read p95 until the detection | 1.11, 1.79, 1.10 | 1.05, 0.98, 1.43 |
| loss30 | `slow`, 30% lost: write p95 until the detection | 10.96, 12.43, 11.52 | 1.20, 1.30, 1.28 |
| home | `home`: read p95 | 6.61, 6.83, 7.91 | 1.33, 1.26, 1.53 |
| home | `home`: honest nodes contained, with an `audit.timeout` of 4 s | 10, 9, 7 | 0, 0, 0 |
| home | `home`: time to safe, s | 32, 31, 27 | 35, 33, 38 |
| random | `random`: repair time over what the links need | 3.7, 3.8, 4.4 | 4.9, 4.7, 4.8 |
| random | `random`: the same over [the least that any schedule needs](../journal/repair-worker.md#random-links) | 1.9, 1.7, 1.9 | 2.2, 2.2, 2.3 |
| cap | Bandwidth limit: read p50 | 1.05, 1.00, 1.07 | 0.97, 1.06, 1.11 |
| cap | Bandwidth limit: read p99 | 1.14, 0.95, 1.23 | 1.11, 1.17, 1.12 |

| Run | Figure | ad2f78fe | 44c2fd4f |
|---|---|---|---|
| download-1GiBx1 | GET of 1 GiB, MB/s | 878, 1,027, 860 | 964, 902, 975 |
| upload-1GiBx1 | PUT of 1 GiB, MB/s | 368, 443, 392 | 409, 428, 431 |
| download-32MiBx16 | 16 parallel GETs of 32 MiB, MB/s | 1,704, 1,806, 1,822 | 1,702, 1,775, 1,819 |
| upload-32MiBx16 | 16 parallel PUTs of 32 MiB, MB/s | 601, 778, 787 | 716, 708, 685 |
| download-32MiBx1 | GET of 32 MiB, ms | 133, 134, 132 | 134, 133, 140 |
| upload-32MiBx1 | PUT of 32 MiB, ms | 355, 358, 357 | 354, 353, 364 |
| download-1MiBx1 | GET of 1 MiB, ms | 93, 93, 92 | 92, 92, 92 |
| upload-1MiBx1 | PUT of 1 MiB, ms | 100, 100, 101 | 100, 100, 100 |

| Run | Figure | 1c0216e0 | fd4212c8 |
|---|---|---|---|
| hdd-get | Seeks of a download | 377, 383, 376 | 37, 36, 36 |
| hdd-get | Its bytes read, over the object's | 1.34, 1.34, 1.34 | 1.18, 1.18, 1.17 |
| hdd-repair | Seeks to read for a repair | 291, 287, 284 | 32, 31, 31 |
| hdd-repair | Its bytes read, over the object's | 1.24, 1.23, 1.22 | 1.11, 1.09, 1.09 |
| hdd-repair | Disk-seconds of a repair, with its writes | 4.4, 4.2, 4.2 | 1.6, 1.6, 1.6 |

| Run | Figure | ad2f78fe | 6ea4e398 |
|---|---|---|---|
| small | Segments repaired a second | 9,709, 12,423, 13,416 | 12,706, 13,026, 12,726 |
| small | Customers' p99 before the loss, ms | 69, 58, 53 | 45, 34, 30 |
| small | The same in the worst 10 s | 187, 217, 190 | 87, 76, 88 |
| kb-upload | Uploads a second | 1,661, 1,984, 1,844 | 1,983, 2,057, 2,001 |
| kb-upload | CPU time of all processes per upload, ms | 8.8, 7.4, 7.8 | 7.3, 7.1, 7.2 |
| kb-download | Downloads a second | 9,175, 8,746, 8,595 | 8,754, 8,856, 8,764 |
| kb-download | CPU time of all processes per download, ms | 1.51, 1.57, 1.60 | 1.55, 1.55, 1.58 |
| node | A lightly loaded node's CPU time for a put, µs | 392, 339, 377 | 247, 255, 297 |
| node | The same for a get | 155, 166, 166 | 147, 154, 178 |

| Run | Figure | ad2f78fe | c86c4c17 |
|---|---|---|---|
| coordinator | Cores of all coordinators | 9.9, 9.7, 9.5 | 12.4, 11.9, 11.7 |
| coordinator | p99, ms | 12.4, 10.4, 12.0 | 13.9, 12.3, 11.6 |
| churn | p99 while 5 nodes a second change state, ms |  | 14.0, 13.7, 12.9 |
| coordinator | Until all nodes have joined, s | 144, 134, 122 | 13, 12, 12 |
| coordinator | Largest resident memory, GB | 5.6, 5.3, 5.5 | 5.9, 6.1, 6.0 |
| listing | CPU time of a listing of 10 keys, in HEADs | 30.3, 30.4, 32.0 | 4.1, 4.0, 3.8 |
| listing | The same for 1,000 keys | 71, 73, 76 | 21, 21, 20 |
| listing | The same for 300 large prefixes | 276, 281, 262 | 10, 11, 10 |
| listing | Listing capacity, per second | 299, 347, 337 | 5,246, 6,025, 5,782 |
| listing | Goodput in the overload, % of the capacity | 1, 1, 1 | 72, 68, 67 |
| listing | Another account's failed requests meanwhile, % | 100.0, 100.0, 100.0 | 0.0, 0.0, 0.0 |
| listing | Repair meanwhile, over its rate alone | 0.96, 1.07, 1.01 | 0.44, 0.53, 0.57 |

- **Five clusters on one machine were a mistake.** I took `slow` to be bound by its links, and gave it 6 cores. fd4212c8 then had a read p50 of 1.95, 1.92 and 1.96, a write p99 of 3.06, 3.27 and 2.19, and 1.50, 1.43 and 1.47 times
  the links' time. That looked like a regression, but [was a shortage of CPU time](background-pacing.md#the-storm-needs-spare-cores). Its `home` had a read p95 of 1.36, 1.41 and 1.67. ad2f78fe, `random` and the loss of 30% were not repeated with more cores.
- **The coordinators' 23% was [explained only later](coordinator-cost.md#the-difference-from-ad2f78fe).** Without traffic they took 1.43, 1.36 and 1.25 cores at ad2f78fe, and 3.97, 1.79 and 1.45 now. With `--churn 5` they took 12.3, 12.3 and 11.7.
- **The 16 parallel PUTs** cost the gateway the same 340 ms each. In ad2f78fe's two faster runs, the coordinators took 38 ms for each instead of 85 to 92. Their load varies as much between the runs of a lone GET,
  so periodic work inside a measurement of 4 s is the probable cause. It was not isolated.
- **`random` finishes later:** safe after 9.7, 10.0 and 9.6 s and finished after 11.8, 11.7 and 11.6 s, where ad2f78fe did both in 8.7, 9.2 and 9.4 s. Its customers' read p50 rose 1.8 to 1.9 times, and ad2f78fe's 2.3 to 3.2 times.
- **The kilobyte storm beside 35f7ef1 gave no comparison.** It ran with `--dir /dev/shm` and the default listings, on a contended host. All three runs of 35f7ef1 exceeded a timeout of 190 s, preload and
  verification included. ff9dbe72 took 184, 96 and 118 s, and repaired 2,649, 8,919 and 5,534 segments a second while its CPUs waited 2,312, 146 and 723 s for the host. No request failed and nothing was lost.
  The rate falls further than the stolen time alone explains, probably because repair yields to the slower customers. That was not isolated.

## After the work on the full fleet

Each comparison alternated on its own machine with 32 AMD EPYC cores, the older commit first. Every completed run passed its checks. The storms have 400 nodes and segments of 29 KiB.

| Storm | Figure | Older commit | 5d83394d |
|---|---|---|---|
| 20,000 segments, against 35f7ef1 | Segments a second | 3,004, 3,412, 3,201 | 4,651, 7,480, 6,395 |
| | Customers' p99 in the worst 10 s, ms | 187, 210, 229 | 50, 58, 65 |
| | Wait for the host's CPUs, s | 106, 74, 68 | 3, 19, 41 |
| 50,000 segments, against 5da6c0df | Segments a second | 7,392, 9,909, 9,819 | 11,412, 8,972, 11,059 |
| | Customers' p99 in the worst 10 s, ms | 98, 83, 72 | 87, 62, 56 |
| | Wait for the host's CPUs, s | 136, 56, 38 | 14, 39, 6 |

The ranges of the second comparison overlap, so it shows no gain. **Three runs of 3a51048f with 100,000 segments were far slower:** 6,118, 7,735 and 7,051 a second, at a p99 of 227, 470 and 451 ms.
Each followed a run of 35f7ef1 that was aborted during its preload, on the same disk. Whether that or the size is the cause was not determined. On a contended machine, 40,000 segments
took 10.5 and 14.8 s at 5da6c0df, and 17.1 and 14.2 s at 3a51048f.

| Figure | 5da6c0df | d3a7150d |
|---|---|---|
| Wait for the host's CPUs, s | 80, 54, 118 | 206, 145, 406 |
| 29 KiB uploads a second | 1,792, 1,808, 1,663 | 1,473, 1,920, 2,000 |
| 29 KiB downloads a second | 7,707, 6,744, 7,941 | 8,302, 8,307, 8,069 |
| A node's CPU time for a put, µs | 269, 274, 241 | **460, 425, 441** |
| Listings a second | 5,417, 5,581, 6,488 | 6,055, 3,071, 5,753 |
| Their goodput in an overload; repair meanwhile | 0.57, 0.75, 0.61; 0.28, 0.59, 0.59 | 0.71, 0.98, 0.73; 0.60, 0.48, 0.83 |
| A listing of 10 keys; of 1,000, in HEADs | 3.7, 3.0, 3.3; 19, 14, 17 | 4.0, 3.8, 3.7; 21, 19, 18 |
| GET of 1 MiB, ms | 92, 92, 93 | 92, 93, 92 |
| 16 GETs of 32 MiB, MB/s | 1,354, 1,429, 1,437 | 1,235, 1,587, 1,243 |
| 16 PUTs of 32 MiB, MB/s | 431, 691, 694 | 585, 704, 682 |
| Upload of 700 bytes through S3; the Go client; the CLI, median ms | 10.3; 9.7; 80 | 12.3; 11.7; 93 |
| Download of 70 MiB, the same | 88; 70; 177 | 95; 70; 203 |

The newer commit waited 2.6 times as long for its host, so the differences of 10 to 20% are not attributed. The put's cost precedes this work: on another machine 8ce72b3c took 333 and 282 µs, and 3a51048f 309 and 284.
