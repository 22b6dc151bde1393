# Fault testing on real processes

**Decision.** `nimbara-lab faults` runs the production processes on a wrapped network, disk and clock under a seeded schedule, and
checks the recorded history. It needs neither root nor hooks in the product.

The deterministic simulation covers replication and the state machines. It does not cover the assembled system:
gateways, workers, nodes, garbage collection and their retries. `nimbara-lab faults` does; [the manual](../docs/development.md#fault-testing)
describes its use. All figures here are from a shared 32-core machine with a load average of 100 to 430.

## Injecting faults without root and without hooks in the product

| Problem | Options | Choice |
| --- | --- | --- |
| Partitions | Packet filters and network namespaces need privileges. A proxy in front of each listener does not know who dialed, because every process learns the same addresses and all come from 127.0.0.1. | A proxy inside each dialing process. `nimbara-lab` replaces gRPC's `passthrough` resolver and gives the worker's pool a dialer. Held bytes arrive late or are discarded. |
| Missing fsync | SIGKILL keeps the page cache, so it shows nothing. A FUSE or device-mapper disk needs privileges. | Writes stay in the process's memory until a sync (`piecestore.Options.WrapFile`, Pebble's `vfs.Default`). No real fsync is issued, which also makes runs independent of a busy disk. |
| Full disk | `RLIMIT_FSIZE` also cuts off the process's log and trace, and gives EFBIG. A small allocation never fails in mid-write. | The same wrapper stores a prefix and returns ENOSPC. |
| Clock jump | Time namespaces do not shift the wall clock, and libfaketime needs libc. A build overlay of package `time` needs the toolchain and the source at run time, and rebuilds every package. | 20 lines of assembly redirect the runtime's vDSO `clock_gettime` pointer. They depend on a runtime symbol, so a Go upgrade can break the link of `nimbara-lab`; `SetOffset` verifies its own effect. |

The alternatives were rejected by reasoning, not by measurement.

Every write has a unique size, so a HEAD, a listing, a range and a segment record each identify their write without
any help from the product. A failed delete is modelled as a credit that a later read may consume, and a failed write
ends at the first read that saw it. Both are equivalent to leaving the operation open forever, without doubling the
search for each one.

## Bugs found

1. **A coordinator with an empty disk denied member nodes** (`no_wrong_refusal`, seed 400 with
   `--only wipe,roll-back,partition --duration 20s`, 22 nodes). `FetchFilters` looked the caller up in the local
   control state without asking whether that replica had recovered, and answered "not a node of this cluster". A
   replica must catch up before it answers. Nothing was lost, because nodes retry. It now returns the retryable error.
   Test: `TestPassiveCoordinatorNeitherSendsFiltersNorDeniesNodes`. It was found by reading the warnings of a run
   that had passed; the check was added afterwards, and failed before the fix.
2. **A current follower denied a node that had just joined** (`no_wrong_refusal`, seed 1000, once in 21 seeds). The
   first fix was incomplete: the node joined through one coordinator and asked another, which had not applied the
   join. The other services synchronize with the leader before any denial, and now this one does.
   Test: `TestLaggingCoordinatorCatchesUpBeforeItDeniesANode`.

No run lost data, returned wrong bytes or penalised an honest node.

One violation was an error of the harness (`liveness`, seed 2021). The last fault moved a gateway's clock back by 30
days. The AWS SDK adopted that offset from the responses and still signed with it after the clock had returned, so
the gateway rightly refused the final put; with retries enabled the SDK would have corrected itself. The final put
now uses a new SDK client and must still succeed at the first attempt.

A model that did not write that change (07caa10) found the check as strict as before: the seed, schedule, timeout and
single attempt are unchanged. It is stricter in one case, since a gateway whose clock stayed wrong now fails the put, where
the old client's offset could have hidden it. The put no longer reuses a connection from before the faults.

An observation that is not a violation: the cheater that stalls is often the last thing to heal, by 13 to 42 s at
a `containment.deadline` of 60 s. It is contained at once and holds about 30 debts, close to the limit of 32, while
its failures stay too few for a verdict. The run now sets the deadline to 30 s.

## Refusals that never arrived

Counters in a copy of the tree showed no early election in four seeds with 12 faults that stop a coordinator. The proxy
accepted each connection and then closed it, so the Raft transport never saw `ECONNREFUSED`, and every failover waited for the
election timer. The resolver now gives the transport a refusing address while its target refuses connections and the link is
not held. Two seeds then had 5 early elections. Pauses and partitions still exercise the timer. Closing the proxy's listener was
rejected, because another socket could take its port. Seeds, schedules, limits and checks are unchanged.

## A node that disappeared

Seed 7045 failed `no_crash`: a wiped node ended within a known period of 7 s, without output. Every other check held. A panic or a
fatal error would have been logged, SIGTERM would have rewritten `status.json`, and the kernel recorded no out-of-memory kill.
The wrong guess was the parent-death signal, which follows the thread that forked: no thread of the harness ended in 55 further seeds.

Within those 7 s, an unrelated script on the shared machine sent SIGKILL to a PID that had been stale for a minute, and PIDs wrapped
at 32,768. That is the probable cause. It is not proven, because neither that PID nor the node's wait status was kept. The
violation now gives the PID and the signal or exit code.

## Can the checks fail?

Each mechanism was removed alone, in a copy of the tree, and seed 2 was run with `--heal-timeout 25s`. Counts are
violations in that run. `liveness` and `cheater_caught` are omitted where the short timeout may explain them.

| Removed or broken | Caught by |
| --- | --- |
| fsync before the receipt | `synced_receipt` 27,581, `durable_at_ack` 281, `good_piece_kept` 8,790, `honest_node` 28, `pieces_present` |
| Exit fence (commits and replacements accept exiting and exited nodes) | at first nothing; then `fence` 11 |
| Slot condition (holder, generation and health) | `good_piece_kept` 204 |
| Commit deduplication | at first nothing specific; then `linearizable` 9, `no_revival` 9 |
| Share verification in downloads | `exact_bytes` 1: AES-GCM refused the stripe, so no wrong byte reached the client |
| Recovery passivity | `linearizable` 16, `no_revival` 10, `good_piece_kept` 413, `fence` 174, `debt_kept` 99 |
| Sync of the Raft log (`--only kill-all`) | `no_wrong_refusal` 1,400: the access key was gone |
| ReadIndex, so that a leader trusts itself (`--only partition,pause`) | `linearizable` 2, `fence` 8 |
| Write errors in the piece store ignored (`--only full-disk`) | `synced_receipt` 1,259, `durable_at_ack` 12, `honest_node` 76 |
| Replicated time from the wall clock (`--only clock-jump`) | at first nothing; then `cluster_time` 88 |
| Exit without waiting for the scans | `exit_after_replacement` 949 |
| Unanswered debts closed after 2 s | `debt_kept` 295 |
| A timeout counted as a failure | `honest_node` 76 |
| No verdicts | `cheater_caught` 3 |
| Filters that omit 7% of the live pieces | `good_piece_kept` 188, `honest_node` 44, `pieces_present` |
| Twice the bandwidth cap | `repair_cap` 868, at a peak of 1.18 times the cap |
| One rank for all repairs | `repair_order` 19 |

What the misses taught:

- **Slow clients that were not slow.** The first version delayed uploads in `PutOptions.Finalize`. That hook runs
  before the pieces of a small object are sent, so no commit was ever stale, and the removal of the fence passed.
  Lost replies also rarely hit the instant between a commit and its answer, and the removal of deduplication gave
  only a recovery timeout. Writers that speak the metadata protocol now delay and replay every commit.
- **A clock jump that harms nothing within a minute.** With replicated time taken from the wall clock, 30 days passed
  and every other check held. `cluster_time` now looks at the time itself.
- **A mutation without effect.** Dropping the debts of offline nodes passed, because they are retried only every 20 s
  and no outage lasts that long. The schedule therefore does not exercise attempts at offline nodes; the audit tests do.

Share verification was caught by a single read, because the corrupt node is soon suspended. That detection may not
recur with every seed.

## Runs

| Seeds | Result |
| --- | --- |
| 3-14, 100-119 | No violation, before `no_wrong_refusal` and the direct readers existed. Seeds 3-14 also had no stale writers. |
| 200, built with `-race`; 300-302 with `--duration 4m` | No violation, with the same checks as 100-119. |
| 1000 and 20 following seeds | Bug 2 on seed 1000. The batch was stopped for the fix. |
| 2000-2049, without `cluster_time` | 49 passed; seed 2021 showed the error of the harness. 250,280 operations were linearized and 34,757 acknowledgements checked. |
| 3000-3049, all checks, 6 at a time | 33 passed, among them 3021-3049. The other 17 have no verdict: the shared machine could not start processes (EAGAIN from fork). |
| 5000-5049 at `3cdb1de`, after the speed work and both reviews' fixes, all checks, 5 at a time | All 50 passed. 274,121 operations were linearized and 37,381 acknowledgements checked. |
| 6000-6014 at `9fc0c96` | All 15 passed. |
| 7000-7049 at `2eb39af`, 5 at a time | 49 passed; 7045 [lost a node](#a-node-that-disappeared). 248,503 operations were linearized and 34,744 acknowledgements checked. |
| 7045-7099 at `2e9a848`, with refusals and the same product, 6 at a time | All 55 passed. 296,946 operations were linearized and 41,111 acknowledgements checked. |
| 7100-7149 at `58f7214`, 5 at a time | All 50 passed. |
| 7200-7229 at `a7ad97e`, after the scrub's pacing, 5 at a time | All 30 passed. |
| 8000-8086, on six builds from `049cd78` to `d7799e1`. From here on, every fifth seed has `--links slow` | 85 passed; 8025 and 8030 [failed](#failures-after-the-redesign). |
| 12 runs with `-race`, other links, 130 nodes, 3 minutes, `--only` or `--partial` | 11 passed; 8511 with `-race` failed. No data race was reported. |
| 9000-9048 at `21a50b3`, 8 at a time | 48 passed; 9035 failed. |
| 9100-9149 at `219fb33`, after all four fixes, 11 at a time on a shared machine | All 50 passed, 16 of them with a restore. 233,020 operations were linearized and 31,266 acknowledgements checked. |

## Failures after the redesign

| Seed | Cause | Change |
| --- | --- | --- |
| 8025 | A coordinator that exited on a full disk answered a call in progress with "the router is closed", which no caller retries. | That error and a storage failure are now `ErrUnavailable`. |
| 8030 | The preload's 40 random holders had 12 in one region, and the coordinator rightly refused the commit. | The preload draws other holders after that refusal only. |
| 8511 | `cheater_caught` was wrong. Reconciliation had marked every piece of the selective cheater as lost, and a node without pieces recovers after 20 intervals. The slow build checked after 25 s. A delay of 22 s reproduced that state. | The check accepts a recovery only after the node was seen unserving with no piece. |
| 9035 | `repair_progress` was 0.46. Two segments of 5 MiB were overwritten a second after their upload, when they were already leased. Rebuilding them took 24 of the run's 47 MB. | A large job asks once a second whether its segment exists. Small jobs share a session, and still finish. |

The useful fraction of repair remains close to its limit of 0.5: its lowest value in the last 50 seeds was 0.62. That waste was not analyzed.

## The schedule

The cluster has 91 nodes, 4 shards, 2 workers, 2 gateways, and 3 coordinators for an even seed or 5 for an odd
one. Timeouts are seconds, and garbage collection purges within the run.

1. 80 segments are stored with 40 or 60 pieces and 12 larger ones with 80, and repair starts under a cap of 1 MB/s.
2. Twelve Go and S3 clients put, overwrite, upload in parts, get, get ranges, head, list and delete 3 hot and
   200 cold keys. Twelve more delay each commit by up to 6 s and replay it up to 14 s later. One reader for
   each coordinator asks it directly, whatever its state.
3. After 6 s the faults begin, on coordinators, workers, gateways and two sets of nodes at the same time. Each
   lasts 1 to 8 s. Two nodes exit. Four nodes cheat throughout: one serves only audits or only retries, by seed, one drops half of its pieces, one stalls on
   half, and one serves wrong bytes.
4. The faults end, the cap is removed, and the cluster has `--heal-timeout` to recover.

The schedule stays within the limits of the guarantees: at most 6 nodes lose or withhold pieces, and only a fixed
minority of the coordinators loses disks. Any loss is therefore a bug.

### Faults

Every process is the production component, run by `nimbara-lab` on a wrapped network, disk and clock.

| Kind | Effect | Not modelled |
| --- | --- | --- |
| `kill`, `kill-all` | SIGKILL. Writes to the piece store or to Pebble that were not synced are lost. A coordinator's peers are refused, and elect at once. | Loss of a creation, rename or removal; reordered sectors; small files such as `node.toml`; a device that ignores fsync. No real fsync is issued for the wrapped files. |
| `restart`, `pause` | SIGTERM and a start; SIGSTOP and SIGCONT. A paused gateway is sent puts, deletes and copies whose clients disconnect, and write the key again elsewhere. | A suspended machine, whose monotonic clock stops. |
| `partition`, `one-way` | Bytes are held in both directions or in one, then delivered late or discarded with a reset. | Packet loss: TCP handshakes still succeed. Go and S3 clients reach everything, and gateways reach every node. |
| `lose-replies` | Replies are held and discarded repeatedly, so requests that took effect are retried. | |
| `wipe`, `roll-back` | The process restarts with an empty disk, or with a copy from up to 8 s earlier. A node keeps its identity. | Bit rot. |
| `stale-quorum` | A rolled-back coordinator can reach only coordinators that also lack the latest writes. | |
| `full-disk` | Each write stores a prefix and fails with ENOSPC. A node must keep running; a coordinator may stop, and is restarted. | The free space that the file system reports is unchanged. |
| `read-only-disk`, `unreadable-disk` | A node's writes fail with EROFS, or its reads with EUCLEAN. It must keep running. Only the second may cost it pieces. | A failure to open a file. |
| `missing-mount` | A node starts with an empty piece directory, and then with its own. The check `missing_mount` requires that the first start fails. | |
| `membership` | A coordinator is removed from the cluster and added again, during the other faults. | A new name or address. |
| `restore` | After the recovery, for every third seed: a backup, an outage of 12 nodes with repair and garbage collection, a restore, and `reconcile` under load. All checks but those of the repair cap and order then apply again. | Writes between the backup and the restore. |
| `clock-jump` | The wall clock moves by 5 hours or 30 days, either way, and back. Only on linux/amd64. | Drift of the monotonic clock. A gateway with a wrong clock refuses signed requests, as S3 requires. |

Overload is not part of the schedule, and recovery overrides occur only in [scenarios](#scenarios). The fleet is smaller
than a repair batch's subset of targets, and few reads are of large segments.

### Partial faults

`nimbara-lab faults --partial` replaces the schedule with the faults below. They run one at a time, for `--duration` each, while
repair has a backlog at its cap. All of them take about 12 minutes, and `--only` selects some. A coordinator that is a target
leads at least one group, and is restarted after its fault to end its probation.

| Kind | Effect |
| --- | --- |
| `cut-control-link`, `cut-coordinator-link` | One link is cut: from a coordinator to the control leader, or between two other coordinators. |
| `cut-gateway-coordinator`, `cut-worker-coordinator`, `cut-nodes-coordinator` | One coordinator is cut from an eighth of the gateways, from half of the workers, or from all nodes. |
| `cut-one-worker-coordinator` | One coordinator is cut from one worker, which must keep repairing. With three workers, that demotes nobody. |
| `cut-worker-nodes`, `cut-worker-regions`, `cut-gateway-nodes` | A worker is cut from all nodes or from two regions, or a gateway from all nodes. |
| `packet-loss` | A fifth of a coordinator's writes to any process wait for a retransmission timeout. TCP's congestion control is not modelled. |
| `delay` | Everything that a coordinator sends takes 300 ms longer. |
| `slow-disk` | Each sync of a coordinator takes 400 ms longer. |
| `slow-rejoin` | A coordinator restarts with an empty disk, and receives 4 Mbit/s from its peers. |
| `wrong-clock` | A coordinator's clock is 35 days ahead. |

An open loop of 40 small requests a second through each gateway measures the effect. It omits a gateway that is the target,
as a load balancer would. `partial_faults` in the result has the figures.

`checked` in the result counts the cases that each check examined. The evidence is the clients' history, scans
of all segment records five times a second, the pending challenges, and a trace that each node writes of the requests
it answered.

## Scenarios

The random schedule missed bugs that need several conditions at once. `--scenario` builds each, with the same clients, cheaters and checks.
A run takes one to two minutes, so CI has none. Each passed three seeds, with 3 and with 5 coordinators. The last column is one run of seed 2
with `--binaries` of 7556186.

| Scenario | Added check | At 7556186 |
| --- | --- | --- |
| `log-lag` | `lagging_quorum` | The majority accepted no write in 30 s. |
| `quorum-override` | `discarded_history` | `liveness` failed: the excluded coordinator did not catch up in 60 s. |
| `second-override` | `discarded_history` | After the rejoin, reads were refused for a superseded incarnation until the run was stopped. |
| `six-holders` | `six_holders` | Not run; no bug is known. |
| `slow-exit` | `urgent_repair` | 107 segments were still urgent after 20 s. |
| `slow-worker` | `urgent_repair` | 552 segments were still urgent after 40 s. |

`discarded_history` and `six_holders` have not been seen to fail. Earlier versions of the scenarios failed for these reasons:

| Failure | Cause | Change |
| --- | --- | --- |
| `cheater_caught` in `slow-exit` | A health poll ended before it recorded the emptied cheater. | Each poll records every cheater. |
| `cheater_caught` after an override | The emptied cheater recovered during the rejoin, before any poll. | The cheaters started after the rejoin. All but one now run throughout. |
| `cheater_caught` in `six-holders` | The wiped selective cheater was disqualified, not unserving. | A verdict counts for a wiped cheater. |
| `liveness` in `six-holders` | The hosted processes' resolver kept a refusing address. | It resolves again. |
| `repair_order` in `slow-worker` | An urgent threshold of 41 hid the preload's repairs from the traces. | The threshold rises after that check's interval. |
| Reconciliation exceeded 2 minutes | The cheaters ran, and one of them stalls. The delay was not analyzed. | They were stopped, as for a restore. Now only the one that refuses downloads is. |
