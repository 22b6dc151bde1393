# The promises under faults, with production's defaults

**Decision.** A model that wrote none of the code records what real clients send and receive while processes fail, and checks the record against each promise.
The earlier [black-box check](promise-review.md#a-black-box-check-under-faults) had 6 shards and timeouts of seconds. This one has the defaults.
It found no lost write and no wrong answer, and one [slow operator command](bugs/history-8-selective-node-delays-verification.md), which is fixed.

## The promises and their checks

| Source | Promise | Check |
|---|---|---|
| Brief | An acknowledged upload has 35 pieces, and survives the loss of 6 holders | The piece count of each Go upload. Six nodes lose or corrupt their disks. At the end every key is read, and `admin verify` finds 29 pieces of each segment |
| Brief | A download has the uploaded bytes or an error | The digest of each body, range and interrupted prefix |
| Brief | Reads see each acknowledged write, and a stale writer revives nothing | Linearizability of each key, with conditions, copies, tags and batch deletes. A listing is a read of each key under its prefix |
| Brief | Cheaters are found, and their pieces repaired | Each of four becomes suspended, contained or unserving, and no segment stays injured |
| Brief | A node exits only after its pieces are replaced | No slot names an exited node |
| [Guarantees](../docs/guarantees.md) | A refused write has no effect, and an abandoned one none after 5 s | The model gives them no effect, or 6 s plus the time in which a fault may have left the shard without a leader |
| | An honest node is not penalised | It ends with no failed audit and with all listed pieces |
| | A stale replica neither votes nor answers | Linearizability while an old disk and lagging replicas form a majority |
| | The loss of a zone loses no write and needs no operator | Linearizability, and 3 listings and 40 writes within 60 s of each loss |
| | A revoked key is refused, and a valid one accepted | Requests before, during and after each revocation |
| [S3](../docs/s3.md) | Versions, delete markers, multipart uploads and buckets behave as documented, with the documented errors | A model for each. A key's versions have one order in all replies |
| [Protection](../docs/protection.md) | No credential, rule or account deletion removes a locked version | A key with every permission deletes versions and shortens retentions, with and without the bypass. A lifecycle rule and a purge run beside locked versions |
| [Coordinators](../docs/coordinators.md) | Spare coordinators replace a failed one after 5 minutes, and not before | The time until the zone has no vote. The others then restart without it |
| | An override after a restart of all loses nothing if a majority keeps its disks | Linearizability |
| [Backup](../docs/backup.md) | A restore loses at most 10 s, and keeps the earlier locks | Only the writes of those 10 s are optional in the model |
| [Changelog](../CHANGELOG.md) | A rolling upgrade from v0.3.0 causes no error, can be undone, and refuses locks until it ends | No request fails during four graceful restarts. All other checks apply throughout |

## Method

The harness imports only the public `client` package, the AWS SDK and Porcupine. It creates each cluster as [Deployment](../docs/deployment.md) says: 128 shards,
3 gateways and 2 workers. About 30 clients use the gateways and two Go clients, and abandon some requests. Faults are signals, nftables rules and replaced data directories.
Five clusters run side by side for about 10 minutes, each in its own network namespace, on 4 cores in all.

| Scenario | Coordinators, nodes | Faults |
|---|---|---|
| Zones | 9, 42 | A zone is destroyed, frozen, cut off or rolled back until it is replaced. Another coordinator loses its disk, all restart, and the zone returns. Each other kind follows briefly |
| Coordinators | 5, 56 | 21 kinds for coordinators, 15 for nodes and 11 for gateways and workers, on three concurrent schedules. Slow uploads fill the memory of a gateway or a Go client |
| Region | 3, 112 | Three of seven regions are destroyed while four nodes cheat, one exits and others pause. A worker's uplink is throttled, and workers and coordinators fail. A fourth region stops before the last reads |
| Upgrade | 5, 49 | From ad2f78fe, with one rollback. Then random faults in the mixed cluster, and leader faults during the activation of feature version 4. Versioning starts at once, beside two old gateways |
| Recovery | 3, 41 | Restores from a continuous backup, overrides, old disks and leader faults |

These differ from the defaults:

| Where | Setting | Reason |
|---|---|---|
| All | `node.allow_private_addresses=true` | The only one that loopback forces. Each node has its own /24, also as its source address, so `placement.distinct_subnets` stays on |
| Recovery | `lifecycle.day=10s`, `account.deletion_grace=0s` | No rule or deletion would act within a run |
| Coordinators, Region | `memory_limit` of two gateways and `memory_budget` of the workers at their minimum | The defaults of a large machine never use a spool |
| All | `GOMAXPROCS` of 2, and 1 for nodes | 340 processes share 4 cores |

A run also counts what it has exercised. 47 to 77 uploads went through a gateway's temporary files, a worker spooled 51 to 83 MB, and about 1,500 segments were repaired.
Up to 101 listings in a scenario began and ended within 0.8 s of a coordinator's pause, which is before any election.

## The checks can fail

Each of 29 alterations of a record was detected by the intended check. So was each of these builds, within 170 s of load:

| Bug | Violations |
|---|---|
| A follower reads without a quorum | 20 or more keys |
| A restarted replica needs only two replies to its poll | 20 or more keys, 6 version histories, 2 uploads and a bucket |
| The listing index keeps deleted rows | 20 or more each of keys, uploads and version histories |
| The bypass of governance also ends a compliance retention | 20 or more version histories |
| One byte changes in an upload's temporary file | 16 bodies |

## Results

A seed fixes the order of the faults and each scenario's variant. Every row is one run of all five scenarios.

| Commit | Seed | Requests | Lost writes or wrong answers | Other failures, explained below |
|---|---|---|---|---|
| 9c130b47 | 1 | 173,723 | 0 | The check of Recovery was repeated after a change of the search |
| 6d5defa6 | 2 | 190,209 | 0 | One mistake of the model |
| 944115f7 | 3 | 172,216 | 0 | Two failed requests during graceful restarts |
| fd4212c8 | 4 | 144,574 | 0 | CPU starvation. `admin verify` did not finish in Region |
| 8fda35be | 12 | 197,220 | 0 | `admin verify` did not finish in Region |
| edd301da | 7 | 186,967 | 0 | One timeout of the harness |
| With the fix of `admin verify` | 8 | 177,274 | 0 | One failed request during a graceful restart |
| 3b869471, on 8 cores | 22 | 223,250 | 0 | None |

With the final checker, no search for a linearization times out, and one that does fails the run. A zone's replacement was complete 308 to 354 s after its loss.

**One version had two IDs (seed 2).** A put was acknowledged with one version ID, and after an override the same content had another. Its first attempt had reached a leader
that was cut off, and the majority committed the retry. The override then destroyed that majority and kept the first attempt. An override may lose the acknowledged write,
so the model was wrong to require its ID. It now accepts another attempt's ID, only for a write that an override or a restore may have lost.

**Errors during graceful restarts (seeds 3 and 8).** The harness's own random delays probably outlasted the timeout of one slow upload; they are now bounded. Two writes failed as
unavailable while another client deleted or created their bucket. A delete was retried across the restart, and could not know whether its first attempt had taken effect. A put found
that its bucket had changed, which needs no restart. The check now exempts a put or delete that fails within 5 s and overlaps such a change of its bucket.

**CPU starvation (seed 4).** Other clusters ran on the same cores, and the median latency rose from 15 to 800 ms. The control leader changed 40 times, mostly because one coordinator after
another became unfit. Requests then failed during graceful restarts, and a node that served only audits became unserving after 463 s, 19 s after the check. In two other runs that took 199 and 354 s.
All answers were right. The failures stand as measured: a cluster without spare CPU time keeps neither bound.

**A timeout of the harness (seed 7).** A returned zone had its replicas after 130 s, at a steady four snapshots a second, and the harness allowed 120. That limit came from runs with
a replacement after 5 s, and omitted the minute for which a replaced coordinator must stay connected. The 120 s now start after that minute.

**An alert that was not investigated.** Three clusters ended with the warning that a worker or a gateway "has failed to read from" a region "which its peers reach".
In seed 22 it named regions whose nodes had all been stopped, and were running again 50 s or more before. It may blame a reader for a region's outage.

## What failed in the harness

- The first check of a restore did not end in 4 minutes: thousands of writes fail while access is locked, and each may take effect. The search now first omits the unanswered writes
  that no reply shows, which is sound, and takes 4 s. Two histories of seed 8 also needed that for the versions that a restore may have lost.
- Paused targets did not make a worker spool. One worker with a throttled uplink does.

## Not checked

- Wrong clocks, power loss and slow disks: the data was in memory. [Fault testing](fault-testing.md) and [Power loss](power-loss.md) cover them.
- Distance between zones, because the kernel had no `netem`.
- Whatever takes hours at the defaults: disqualification, vetting and the removal of trash. Seed 4 alone had garbage collection every 15 s, 10 s of trash and tickets of 20 s.
- The bandwidth limit and the order of repair, accounting, and Go clients of v0.3.0.

The harness is not in the repository, because it needs root and 12 minutes.
