# Coordinators at their limits

Two questions needed separate machines, because one machine cannot give 20,000 nodes and the coordinators their own processors. A model that had not written the code ran them,
on virtual machines with up to 4 cores of steal time. Each figure is from one run.

## Do consensus, the operator, other accounts and the backup keep working among 20,020 nodes?

Five coordinators in three zones 20 ms apart served three gateways, three workers and a continuous backup, with 132,000 to 317,000 segments. A second account offered
210 requests a second. With 8 cores each, at 6a26a09d:

| Event | The second account | Longest admin command | Backup's age |
|---|---|---|---|
| All nodes partitioned for 55 s | Served 5 s after the heal | 2 s | 2 s |
| All coordinators killed for 5 s | Waited up to 11.7 s | 10 s | 14 s, with the outage |
| One account has 9,000 to 16,000 requests in progress | No failure; at most 1.4 s | 1 s | 2 s |
| That overload, the loss of a region, and the control leader killed during the repair | No failure; at most 1.6 s | 1.4 s | 2 s |
| One account has 4,500 uploads of 1 MiB in progress | No failure; at most 2.1 s | 1.2 s | 2 s |

None of 149,415 keys was lost or wrong. Pieces were not verified, and the backup was not restored. Two coordinators with heavy steal time were
[demoted for the wrong cause](bugs/scale-5-busy-coordinators-demote-each-other.md) while the nodes joined.

The bugs showed with 2 cores each, after a partition of all nodes for 45 s. The last two rows had the same machines.

| Build | Served after the heal | Admin commands | Demotions |
|---|---|---|---|
| 6a26a09d | 20 s | Failed after 30 s | Three, as `slow_disk` |
| a36506b0, with a [separate queue](bugs/limits-2-node-handshakes-block-admin.md) for the cluster's handshakes | **155 s** | Up to 6 s | Several, as `slow_cpu` |
| 976c4faa, which skips the handshakes of closed connections | 20 s | Up to 11 s | None |

In the second row each coordinator closed 225,000 waiting handshakes at its limit, and still computed each. Whether the separate queue made that worse is not known.

A partition of 55 s caused the repair of 22% of the segments, which were urgent while the nodes returned. That is the [accepted cost](repair-progress.md#returning-nodes) of urgent repair that never waits.

**Not explained or changed.** After a reconnection, one coordinator kept half of all nodes.

## Why does goodput collapse far beyond the capacity (K30)?

Three coordinators of 2 cores served 60,000 accounts. With so many, the gate refused nearly nothing on arrival, and commits waited behind other accounts' new requests.

| Offered a second | Gateways | Completed at 6a26a09d | At a36506b0, on other machines |
|---|---|---|---|
| 9,600 | 12 | 6,560 | 8,800 |
| 18,000 and 120 listings | 12 | 4,090; 0.7 listings | 9,050; 24 listings |
| 27,000 | 48 | 1,860 | 8,370, but the generators fell behind |

The machines differ, so compare each column with its first row. A commit took 0.1 to 0.3 s instead of 3 to 5.

## Do the fixes hold among 20,020 nodes?

Mostly. One run of 82c1b3f6 on virtual machines had nine coordinators of 4 cores in three zones 30, 50 and 70 ms apart, three gateways, three workers and a continuous backup.
Settings were the defaults, except private addresses, shared subnets, no background repair, and no offline grace from the end of the first partition until after the restore. Customers offered about 680 requests a second.
None of 842,000 recorded requests had a wrong answer. Two times are from two repetitions, and the status was polled every 2 to 5 s.

| Event | Result |
|---|---|
| No request for 67 s | The archive grew by 1.8 kB/s, or 160 MB a day. Before [scale-2](bugs/scale-2-audits-grow-the-archive.md) it was 207 kB/s |
| Power loss of all coordinators for 5 s | Served, and a restore point, after about 21 and 13 s. No node went offline |
| Power loss of all nodes for 60 s | None was offline 26 and 23 s after their start. **46,304 of 67,000 segments were repaired,** and then 15,742 of 332,000, because they are urgent while the nodes return |
| A zone and two regions cut off for 150 s; then power loss of a worker and of a third region | No failed request in the other zones. The lowest health rose from 31 to 34 in 10 s, and none was below 41 within 37 s of the detection |
| A region cut off | 59,968 segments were repaired in about 14 s |
| The same, while one account has 12,000 requests in progress | 62,676 in about 14 s. Other accounts had no failure, and the probes waited at most 1.6 s |
| A route change, then a rolling restart for a secrets rotation | No failed request and no demotion. All 128 shards were rewrapped |
| Power loss of all coordinators, and a restore | Unlocked after 60 s. Of 315,236 keys, 144 were older, all acknowledged within 1.4 s after the restore point |
| `admin reconcile` | 168 s for 325,275 segments. It adopted 71 pieces and marked none lost |

Before the restore all 289,147 keys were right. Samples of 2.4 million pieces before it and 2.6 million after it had no defect, and no node failed an audit.
Apart from the outages of all coordinators, the newest restore point was at most 4.7 s old.

**[scale-5](bugs/scale-5-busy-coordinators-demote-each-other.md) remains in part.** After each of two partitions, the returning zone's coordinators were unfit for their lag, and two and then one of them reported `slow_disk`,
with no disk slowed. The first power loss of the coordinators demoted one as `caller_link`, and that of the nodes one as `slow_cpu`, each for about 25 s. The second ones demoted none.

**Not measured:** the peak load, segments above 29 KiB, an overload of the coordinators (this one saturated the gateways), and a reconciliation of over one batch or with silent nodes.
This one took longer than the [estimate](bugs/scale-1-reconcile-exhausts-connections.md) of at most 72 s for a batch, perhaps because every piece was recent. A last sample of pieces, after the repeated faults, had not started after 6 minutes, for an unknown reason.
