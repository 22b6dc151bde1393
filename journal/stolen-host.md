# Surviving a stolen host

**Decision.** Revocations, order key generations and the admin log are one module of the control group. A revocation closes
connections. The order key rotates in three timed phases. One interceptor logs every admin call that is not a listed read, before
it runs, and the same list defines the viewer role. The rejected options below were judged by reasoning; none was built.

## Problem

A role certificate was valid for two years whatever happened. Every worker held the order root key, which was derived from the
master key alone. The dashboard ran with an admin bundle. Nothing recorded who had changed what.

## Revocation

| Option | Verdict |
|---|---|
| Check at the TLS handshake | Misses open connections, which last for weeks |
| Check at the start of each request | Misses a gateway's call stream and Raft's stream. Kept for its clear error |
| Check each message of each stream | Each stream needs its own code, on the hottest paths |
| Close the socket, in a wrapper of the transport credentials | Chosen: covers every stream, inbound and outbound, at no cost per message |

Outbound matters: a leader would otherwise keep sending its log to a revoked coordinator. A revoked client's new connections
complete the handshake with a customer's limits, because a refused handshake looks like an outage and the router retries it until the timeout.

A revocation names a role and a name, not a serial number, which the operator would have to read from the stolen file. Revoking "all
issued before now" would allow reuse of a name, but would depend on the wall clock of the offline machine that issues certificates.

**Misspelled names.** Certificates are issued offline, so the cluster has no list of them, and refusing an unknown name would protect a
stolen bundle that was never used. The command revokes it and warns, with the names that have connected to the control leader. That list is
only in memory: a restart can cause a needless warning, but never hides one.

**Restore.** A backup lacks later revocations. See the [access lock](access-lock.md).

**Partitions.** A coordinator without a control leader authorizes from its last state for 35 s: 5 s in `CheckCurrent`, and then
`maxStaleness`. The manual said 30 s. A shorter bound would fail requests sooner under a broken link, so the revocation waits instead:
until every member confirms the applied index, or for 40 s. The wait is in the leader and not in the command line, so that it covers
the provisioning API. A stopped member cannot be told from a partitioned one, and costs the full wait.

Certificates at first had neither the wait nor the bound: a coordinator that led shards but lacked the control group accepted a revoked
admin or worker indefinitely. They now share both with keys. Two kinds of call must work on a stale coordinator, or it could never
stop being stale: those of other coordinators, and an admin's replication status and override. A revoked admin could thus
override a cut-off coordinator, read everything, and fence the real cluster with the new incarnation. So the revocation of an admin
is acknowledged only when every coordinator has confirmed it. Otherwise the command fails after 40 s and names the others.

The first fix required a certificate under an hour old for an override, and was removed. It made every override depend on the offline
secrets and on two wall clocks, so a cluster whose secrets were lost could never be recovered. It also refused the one admin that a
restore admits, an hour after that restore, and an admin who resumed an interrupted override late.

## Order key

The existing per-node key version was no help: a worker derives every version from the root. Its high byte now selects the
root. That changes neither the order format nor the node, which already accepts a list of keys. A root is derived from the master
key and the control time of its creation. Deriving it from the generation alone would bring back a stolen key after a restore.

Switching at once would make every node refuse orders for up to a heartbeat interval, hence the distribution phase. It is timed, not
acknowledged: a node without a heartbeat in that time is offline anyway, and one acknowledgement per node would need a node upgrade.

Measured once, on a shared machine with 42 nodes and a grace of 5 s: 622 sequential uploads and downloads of 200 kB during the
rotation, none failed. The old key was accepted by 42 nodes before and by 0 after (`TestRevokedWorkerLosesAccessWithoutDowntime`).

## Admin log

A caller field in each command would be atomic with the change, but admin calls reach five control modules, the shards and
Raft's membership, and each new one could forget it. The interceptor costs two more log entries per change and can leave an outcome
unknown, but no change is unrecorded. An unlisted method counts as a change, so forgetting fails safe. The log has no size limit, because a
limit would let a thief push out the evidence.

## Not solved

Nodes and gateways do not learn revocations. A stolen coordinator needs a [rotation of the secrets](secrets-rotation.md).

## The rules in detail

- The revocation of an admin is enforced at once by the coordinators that have it. The thief cannot override one that lacks it, because that needs the cluster's secrets.
- A new order key takes over after a minute, once every online node has it and at most a third are offline. `--grace` also applies to all older keys.
- The admin log has only the start of a reconciliation's piece lists. A request of over 2 MiB as JSON is refused, except the statement of `ledger resume`, which is truncated.
- A node accepts its previous key for 24 hours. A `node rotate-key` waits for an online node's heartbeat. For an offline node, it waits while over a third of the nodes are offline.
