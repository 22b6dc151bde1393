# overload-6: under batch deletions, followers fell behind and a failover took 30 s

A model that tested the product found it, with 400 clients that deleted 1,000 keys per request on five coordinators that shared four cores.

**Cause.** A quorum acknowledges entries before it applies them, and followers apply on half of the processors. Nothing slowed the leaders, and a new leader serves only after
it has applied its backlog.

**Fix.** Deletions of several keys share one budget per coordinator, divided between accounts. It halves every 100 ms while a local apply is older than 250 ms, or most
peers report one older than 1 s, and otherwise grows by a sixteenth. At least one of them runs. Other writes do not wait for it.

One run each, on a loaded machine:

| Programs | Deletions accepted in 60 s | The other account's slowest request | Listings after the kill |
|---|---|---|---|
| v0.4.0 | 1,503,000 | 30 s, and 11 failed | 58 s |
| With the [permits](../overload.md#permits-last-until-the-work-ends) alone | 1,075,000 | 29 s, and 4 failed | 19 s |
| With this budget | 495,000 | 0.8 s | 0.7 s |

**Cost.** Saturated coordinators accept a third of the deletions. The earlier rate included the work that the followers had not done.

**Tests.** `TestBulkMutationsSlowDownWhileApplyIsBehind` and `TestMemberSlowsDownForTheApplyOfMostPeers`.
