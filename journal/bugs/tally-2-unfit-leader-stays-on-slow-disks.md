# tally-2: while all disks were slow, a coordinator that the gateways could not reach kept its groups

**Found by** a model that tested the product with production defaults.

**How it showed.** Each sync of all five coordinators took 1 s, and both gateways were cut off from one. It was listed as unfit, but still led 26 groups
after 70 s, and 51 of 644 probes failed.

**Cause.** A member declines leaderships while one of its writes is 500 ms old, so there was no successor.

**Fix.** A leader that is unfit for its callers' links also hands over to a fit member that declines only for its disk, unless that disk is hung.
A replica that has joined an election now also waits for two of its own syncs before it starts another. The script then passed 3 of 3 runs.

**Failed attempts.**

- Handing over for every cause of unfitness. Slow disks alone make members report `control_lag`, and their groups then had no leader for 12 s.
- The hand-over without the longer wait. Elections interrupted each other, and 1 of 684 probes still failed.
- Repeating the transfer to the same member. It left 2 and 12 failed probes in two runs.

**Cost.** One field in the gossip. On slow disks a split vote is repeated up to 8 s later. With syncs of 1 s, a group had no working leader for over
10 s in 6 of 60 simulated hand-overs, and for over 15 s in 2.

**Test.** `TestUnfitMemberHandsOverWhileEveryDiskIsSlow` fails without either change.

**The slow elections** had two further causes. Waiting for three syncs instead of two had changed nothing.

| Change, cumulative | Hand-overs after which a group lacked a leader for over 5 s |
|---|---|
| None | 8 of 60, up to 16 s |
| The election timer stops while *any* pending write holds a vote. It checked only the last one, which a log truncation displaced | 1 of 200 |
| A leader waits two of its successor's syncs before it appends or chooses another. Raft gives up after 1.5 s | 0 of 400; at most 4 s |

`TestHandOverOnSlowDisksEndsWithinTenSeconds` is now a regression test.
