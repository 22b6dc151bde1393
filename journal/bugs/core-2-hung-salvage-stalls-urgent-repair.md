# core-2: salvage attempts at hung holders stopped all urgent repair

**Found by** a model that tested the product. Two suspended regions kept their heartbeats, but their reads hung. 100 segments of 8 MiB were below 29, and none of 300 others at a health of
30 to 40 was repaired for two minutes. [scale-10's fix](scale-10-salvage-is-not-urgent.md) caused it.

**Cause.** Such attempts have the lowest ranks, and only their failures were bounded. But each held the memory of its whole repair while its probe waited 60 to 125 s.

**Fix.** A probe is deferred after 5 s in which its group ends no read. Its unconfirmed holders count as stalled for 30 s, and a probe that shares one is deferred before it gets memory. Deferred
attempts fail, so the shard demotes them within seconds. One group of each worker continues up to 64 probes with only their own memory, so that holders that are only slow still supply their pieces.

**Failed attempt.** Exempting only demoted attempts from the timeout never salvaged a segment on slow holders, because the trial retries keep giving it an urgent rank.

**Tests.** `TestSalvageAttemptsAtHungHoldersDelayOtherRepairsOnlyBriefly` fails without the fix, and `TestHoldersThatExceedTheProbeTimeoutStillSupplyTheirPieces` with that first attempt.
In the scenario, the 300 segments are repaired within 10 s, whether the nodes are suspended or unserving.

**Cost.** Holders that need over 5 s for a share serve one group of each worker at a time. An attempt that would succeed can fail for 30 s, if it shares a holder with a stalled one.

**What remains.** Until their verdict, hung holders count as healthy. A segment that needs one of them is then an ordinary repair, and keeps its memory until its reads time out.
`TestHungHoldersWithoutAVerdictDelayNoOtherRepair` is the expected failure. The timer of the probes does not suit such reads, which also wait behind lower healths on a slow link.
