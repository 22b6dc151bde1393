# payload-2: 48 slow holders stalled a download although 32 fast ones were idle

A model that tested the product found it, with 300 B/s from each slow holder.

| Cause | Fix |
|---|---|
| A call counted as trickling only once most calls of its session were served. Until then each substitute was charged to the budget of bytes | Each served call permits two substitutes for calls that have taken eight times as long. Puts use the same rule |
| Canceled calls lowered the typical rate, so untried holders looked as slow as the trickling ones | Only served calls contribute |
| One late answer kept a fast holder behind every slow one for 30 s | A suspected holder is the substitute if the best other one needs far longer than a stall |
| Trickling calls held all permits of a gateway's downlink | They lose them while the link is idle and has been fast since their start |

On separate processes, 2 of 7 runs failed with the first fix alone, 7 of 22 with the first two, and none of 14 with all four. The last two were not measured apart.

**Test.** `TestMajorityOfTricklingNodesIsReplaced` (1.3 s of virtual time instead of 32 s), `TestSuspectedHolderPrecedesOnlyATricklingOne`,
`TestSlowPeersOnAnIdleLinkReleaseTheirPermits`. The second cause has no test.
