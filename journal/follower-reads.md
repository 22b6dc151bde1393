# Reads while a leader is frozen

**Decision.** A router that gets no answer at all from a coordinator sends that coordinator's reads to a follower. The followers confirm the read among
themselves, and commit what a quorum of them has stored. Elections keep their timeout of 1 s, so writes still wait for it.

## Problem

A frozen or disconnected coordinator refuses no connection, so its groups had no leader for about a second. Every listing in that second waited, and so did a third
of the GETs. In a storm of 20 s that was their p99: 0.9 s, against 10 to 50 ms without the fault.

## Options

| Option | Result |
|---|---|
| Read from a follower's own store | Stale, which breaks P3 |
| A lease of the leader | It needs a bound on clocks, and does not help while the leader is frozen |
| Suspect a coordinator after 300 ms, if its messages have been punctual for a while (fd1cf3e0) | Built. In the simulation, every group had a leader after 350 to 425 ms. But the first pause of 600 ms deposes a leader, and each new term starts a scan. Two scenarios forbid that election. Reverted |
| **Followers confirm the read** | Chosen. It changes no leader, so a wrong suspicion costs one repeated call |

**The wrong guess.** [The listing index](listing-index.md) rejected the last option, because under load some log always ends in an entry of unknown outcome. But a leader
sends each entry to all followers at once, so shortly after it freezes their logs are equal. An entry that a quorum has stored in its own term is committed, whether or not the leader knows.

## The protocol

A follower asks the other voters for their term and the end of their durable log. Once a quorum has answered in its term, it waits until it has applied the highest
of those indexes. It commits that index itself if a quorum has it, unless a change of the configuration precedes it.

A follower can now show an entry before the leader has committed it, so a resumed leader could answer from an older state. Each voter therefore remembers the highest index
that it has reported, and returns it when it confirms a leader's read. That *read floor* is not stored: a restarted replica confirms nothing until the leader has committed a later entry.
Leaders of feature version 3 ignore floors, so followers answer only from version 4 on.

The [continuous backup](continuous-backup.md) had assumed that nobody sees an entry before its leader's commit. The first version missed that. A cut now also checks the floors.

If the leader froze between the sends to its two followers, their logs differ, and the read waits for the election as before.

The random simulation sends a read to any replica with a quarter of its requests. Without the floor, or with the lowest index instead of the highest, all four of its tests find a stale read.

## The router

| Rule | Reason |
|---|---|
| A read polls the topology after 50 ms plus two round trips, if its coordinator has answered nothing in that time | A saturated coordinator answers other calls, and polls would add to its load |
| After as long again without any answer, reads go to a follower that has answered its poll at least twice as fast | On a slow link all coordinators are late together |
| That follower's last read took under half of the leader's pause | [In an overload](listing-index.md#goodput-with-and-without-follower-reads) all coordinators pause now and then, and none has room for more |
| Later reads go there at once, and keep polling | No refusal would reveal the next leader |
| Only a marked call may be answered by a follower | An ordinary refusal is what corrects an outdated route |

Two mistakes were found by measurement. A listing joins the shards that a coordinator follows to those that it leads, and the first version marked it only if its first shard was followed. GETs
improved and listings did not. And every late read checked its route each 20 ms, which in an overload is a million wake-ups a second. The interval now grows with the read's age.

## Measurements

```
nimbara-lab storm --zones 3 --lose-zone --coordinators 3 --workers 3 --gateways 3 --zone-round-trips 1ms,1ms,1ms \
    --nodes 100 --segments 1000 --uploads 5 --downloads 40 --listings 40 --calm 8s
```

Every process shared 5 cores of a loaded machine. The first three runs of each alternated. One further run of the new build ended without a result while a compiler had all cores; its log was not kept.

| From the freeze until the cluster is safe, ms | 6e94297b, 3 runs | With follower reads, 6 runs |
|---|---|---|
| p99 of listings | 839, 825, 850 | 62, 82, 84, 64, 42, 62 |
| Their p99.9 | 930 to 946 | 121 to 134 |
| p99 of GETs | 871, 963, 885 | 40, 24, 42, 29, 65, 24 |
| p99 of writes | 843 to 878 | 814 to 974 |

With the rule on the follower's last read, three further runs had a p99 of 15, 18 and 34 ms for listings, and of 19, 20 and 108 ms for GETs. Their p99.9 was at most 150 ms.

Without the fault, listings had a p99 of 13 to 31 ms in both builds.

## A leader that is slow, not frozen

In [the full fleet](fleet-time.md), the host of one coordinator withheld its cores for 0.7 s. It still answered now and then, so no read moved, and 1,225 requests took over 300 ms.
That alone was three quarters of the slowest 1% of those 10 s.

A lookup of one object is now also sent to a follower, once it has waited for 50 ms, two round trips, and four times that follower's last read. The first answer counts. Only an object or its absence is
an answer: a follower's refusal may come from its own control replica or limits. At most one read in 20 is hedged, after a burst of 64, and none after an overload's refusal. Listings are not hedged,
because they are costly. Moving the read instead was rejected: the leader may be about to answer, and the follower may need it.

One of five coordinators ran for 1 ms in every 30 to 90, during 0.7 s of every 2.7. In three alternating runs on a loaded machine, the p99 of 200 reads a second was 84, 125 and 78 ms before, and 54, 65 and 55 after.
That of the writes stayed at 190 to 280 ms.
