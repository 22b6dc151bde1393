# Fencing the coordinators of a discarded history

## Decision

A restore and an override run one procedure, `startIncarnation`. The incarnation is a Unix time in seconds. Every counter that
another process may have cached restarts at a floor derived from it. Replies and tickets carry it, and coordinators exchange it
twice a second. [Backup](../docs/recovery.md#cluster-incarnations) has the rules.

## Problem

Reproduced on a299222: two coordinators that were cut off during a restore kept their quorum. A restarted gateway chose them,
existing keys got 404, and 236 of 400 acknowledged PUTs were lost. A delete from after the backup could be replayed. Two
restores of one backup skipped to the same epochs and IDs, so workers ignored the second one's fleet.

## Options

**The number.** A counter in the control group repeats when one backup is restored twice. A random ID has no order. Nodes know
the highest one, but are untrusted, and a restore runs offline. The wall clock is the only ordered thing that survives the
loss of everything, and a restore already depended on it. A clock that was ahead is recoverable with `--after-incarnation`.

**Caches.** The plan was to reset each cache keyed by term or epoch. That needs every present and future cache to take part, and
leaves out the workers and gateways of a299222. Instead fleet epochs, applied indexes, IDs and deletion attempts start at the
incarnation times 2^20, and address versions at the incarnation, so nothing runs backwards. Only two resets remain: the
router's terms, and the fleet watcher's table, which must drop the nodes that the backup lacks. Keeping the old gap of 2^32 beside the
floor was a wrong first idea: it equals 4,096 s, so a third restore within that time would have gone backwards.
Aliases index arrays and can still repeat between two restores of one backup. Their address versions differ, which suffices.

**Tickets.** A larger time margin, as an override has, looked enough for the replayed delete. But a second restore of the same
backup computes the same time as the first restored cluster has by then, so that cluster's tickets stay valid. A ticket
now contains its incarnation.

**Stop or wait.** "A coordinator that learns of a newer incarnation stops" would also stop a lagging follower, a wiped member
and every member that an override excluded, all of which should rejoin. A restore changes the replication cluster ID and
an override does not, so only a differing ID stops the process. Otherwise it refuses requests until it has caught up.

**Who may tell a coordinator.** Only another coordinator: the word of a gateway or a node would be a kill switch. A restored
cluster also calls the backup's addresses, for the case in which no address was kept. Doing so at once would let a trial
restore stop the live cluster, so it first waited until over 5% of the nodes had called it. It now [waits for the unlock](declared-restore.md).

**Errors without a trailer.** The transport and the admission checks answer before any interceptor. Counting those replies as
incarnation 0 would turn each permission error of a restored cluster into an endless retry.

**Old coordinators that are cut off with a gateway** kept acknowledging uploads, because nodes accepted their orders. An incarnation in
each order would change the order format and leave out a299222 nodes. Instead a restore always replaces the order key, and a node of any
release drops the old one at its first heartbeat to a new coordinator. An upload needs 35 receipts, so the old side stops once fewer
nodes remain with it. With 40 nodes of a299222, its PUT succeeded without this change and fails with it (`TestVersion1NodesFollowARestore`).

The rest cannot be closed. Processes that receive no message from the new incarnation see exactly what they would see if the other side
had only crashed, and must serve in that case. That covers reads of metadata, writes that need no node (deletes, empty objects, bucket
changes, completions), and uploads while 35 nodes stay with them. An a299222 node also returns to them whenever it reaches no new one.
A lease from the nodes would bound the time, but would stop all metadata requests during an outage of the fleet, on the word of untrusted
parties. It was [built later](bugs/history-5-known-old-quorum-acknowledges-lost-writes.md), for writes only.

## Cost and limits

Incarnation 0 sends no extra byte. A process's first call waits for every known coordinator, which is 2 s while one is frozen.
A client that reaches only old coordinators, while those reach no new one, cannot be told.
