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

The question of the next run: do power losses, the loss of a zone and of regions, a rotation, an overload during the repair, and a restore with a complete reconciliation
lose no key, and meet their limits? One machine cannot answer it, for the reason above.
