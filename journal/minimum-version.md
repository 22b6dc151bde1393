# A minimum feature version

**Problem.** Every release could share a cluster with the next. After three releases that took about 35 checks before proposals, a second set of
placement rules that each selector derived, and a dozen fallbacks for missing calls. Four bugs were in the second set of rules alone
([recoveries-1](bugs/recoveries-1-rollback-refuses-uploads.md), [recoveries-2](bugs/recoveries-2-upgrade-refuses-uploads.md),
[rollouts-3](bugs/rollouts-3-rejected-repairs.md), [handbook-1](bugs/handbook-1-hazard-check-uses-future-rules.md)).

**Decision.** `feature.Minimum` is 3. Three checks enforce it, and all stored data and all nodes stay supported.

| Check | Why there |
|---|---|
| A new leader first raises its group to the minimum, and serves nothing before | No code that builds a command sees an older version |
| Of an older coordinator, only the gossip is accepted | The replication stream of no release states a version, but its gossip does. The member still counts as running, so an override cannot exclude it |
| Authorization refuses an older caller, except for the topology | Without a route, the caller would report a timeout instead of the cause |

**Options.**

- *Wait for every member before the minimum,* as for other versions. If one were lost just after the election, the leader would never serve. An override would not
  help either, because it acts only on a group without a leader. A quorum therefore suffices, and an older member stops at the entry.
- *Refuse every caller without a version.* The provisioning API is documented for any gRPC library, which states none, just like release a299222.
  That one service admits such callers.
- *Delete the node's fallback from serial heartbeats to gRPC.* We did, and restored it. Owners upgrade their nodes at any time, so a new node
  must reach coordinators that the operator has not upgraded yet.

**What the change exposed.** One more entry at the start of each simulated group changed the schedule of every seed, and two scenarios failed. Both
also failed before it, in 10 of 80 and in 2 of 400 seeds. The first assumed that a busy group keeps its leader. The second assumed that a write reaches
a quorum in at most 3.6 s, and one took 3.9 s. Both now check these assumptions.
