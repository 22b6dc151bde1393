# What the fixes after 7556186 cost on the hot paths

Several fixes add work to every request: the gateway's own parsing and commit check, the check of each encoding, a limit on the client's small
calls, the fleet lease, a semaphore per proposal, a goroutine per log sync, and one more write per commit of a node. They were measured
together, not one by one.

7556186 and 0e33b34 ran alternately, three times each, on an idle 32-core virtual machine:

```sh
nimbara-lab load --nodes 100 --interface s3 --dir /dev/shm --operation OPERATION --size SIZE --warm-up 2s --duration 5s
```

| Requests a second | 7556186 | 0e33b34 | Change of the median |
|---|---|---|---|
| Upload, 29 KiB | 2,288, 2,602, 2,726 | 2,654, 2,705, 2,687 | +3% |
| Download, 29 KiB | 6,083, 6,351, 6,358 | 6,301, 6,215, 6,056 | -2% |
| Upload, 32 MiB | 18.6, 30.6, 34.0 | 29.1, 31.3, 30.7 | 0% |

The ranges overlap, so no cost is shown. The stores were in memory, which hides any cost on a real disk.

Later fixes added work to placement, to each piece call, to the node's reading of TLS records and to the gateway's memory accounting. The same
command then gave:

| Requests a second | 7556186 | a4a6a1c | Change of the median |
|---|---|---|---|
| Upload, 29 KiB | 2,109, 2,592, 2,602 | 2,619, 2,699, 2,364 | +1% |
| Download, 29 KiB | 6,064, 6,260, 6,307 | 5,712, 6,301, 5,726 | -9% |
| Upload, 32 MiB | 19.0, 33.7, 33.4 | 29.8, 29.4, 31.0 | -11% |
| Download, 32 MiB | 62.9, 64.4, 61.9 | 58.9, 57.4, 58.0 | -8% |

Only the ranges of the last row do not overlap. It is not known which fix causes that.

## Repair

[holders-4](bugs/holders-4-offline-node-ends-vetted-rule.md) to holders-7 change the selection of targets. One run before them and one after, on a
shared machine, repaired 169.3 and 169.5 segments a second. The limit sets that rate, so this shows only that they waste no bandwidth.

```sh
nimbara-lab storm --nodes 140 --segments 3000 --calm 3s --uploads 20 --downloads 60 --bandwidth-limit 10MB
```

## The fixes from 6a26a09d to f970015f

They changed the gates of gateways and coordinators, the handshakes, the store's deletions and the workers' spool. Three alternating runs on an otherwise idle machine of 32 cores
show no cost beyond the noise. Each figure is the median rate a second, with the range. The first run of 6a26a09d waited for its host.

| Workload | 6a26a09d | f970015f |
|---|---|---|
| `load --nodes 100 --duration 4s`, S3 uploads of 29 KiB | 3,320 (2,459 to 3,543) | 3,464 (3,316 to 3,651) |
| S3 downloads of 29 KiB | 5,483 (4,711 to 5,921) | 5,931 (5,258 to 6,088) |
| S3 uploads of 16 MiB | 57 (28 to 60) | 59 (52 to 62) |
| Uploads of 29 KiB by the Go client | 2,625 (2,069 to 2,632) | 2,486 (2,286 to 2,739) |
| `storm --nodes 400 --segments 25000`, repairs | 7,612 (7,493 to 10,374) | 8,823 (6,680 to 9,407) |

Deletions, listings and the CLI were not timed in this comparison.

## The fixes from 88ee4898 to 86a2673f

They added the order of a key's writes, the workers' checkpoints and the bound on batch deletions. The method is the same, and each pair of ranges overlaps.

| Workload | 88ee4898 | 86a2673f |
|---|---|---|
| `load --duration 5s`, S3 uploads of 29 KiB | 3,444 (2,660 to 3,728) | 3,438 (3,342 to 3,619) |
| S3 downloads of 29 KiB | 6,285 (5,677 to 6,464) | 5,762 (5,658 to 6,424) |
| S3 uploads of 32 MiB | 32 (18 to 33) | 32 (32 to 35) |
| Uploads of 29 KiB by the Go client | 2,719 (2,504 to 2,722) | 2,651 (2,441 to 2,701) |
| `storm --nodes 140 --segments 20000 --health 42-52`, repairs | 1,605 (1,603 to 1,762) | 1,609 (1,592 to 1,749) |

That storm lasts a second, and its targets are fast, so it does not show the cost of writing checkpoints. Deletions, listings and the CLI were not timed.
