# Binding a piece store to its node

**Decision.** The store has a manifest with its cluster, node, format and a counter. The cluster ID is a digest of the
certificate authority's key. The first accepted heartbeat writes the manifest. Coordinators issue the counter from the
control time, and replicate only values that the node has reported as durable. On a mismatch the node exits.

## Problem

At a299222 three mistakes of an owner destroyed a node. An empty mount point was taken for an empty store, so the node failed
its audits. Another cluster's token made that cluster's filters erase every piece. A copy of the directory was refused only
while the original ran, and took over at the original's next restart.

The options below were compared by argument. Only the chosen ones were built.

## What identifies a cluster

| Option | Outcome |
|---|---|
| The replication layer's cluster ID | A node learns it only by connecting, and issued tokens lack it. |
| **The authority's public key** | Every token has it, so `configure` refuses offline. A restore keeps it. Rotation of the authority, which does not exist, would have to carry the ID over. |

## When the manifest is written

The first plan wrote it in `init`, and at the first start of an old store. That binds a mistyped token for good, and binds an old
store to the wrong cluster if `node.toml` was edited before the upgrade. An accepted heartbeat proves that this cluster knows this
identity, so both cases now use it. Until then a node with pieces does not call `Join`.

`cluster.id`, outside the store, records that a manifest must exist. An old node has no such file, so its `status.json` says
whether an empty directory is plausible.

## The counter

| Option | Why not |
|---|---|
| The end of the newest log, which needs no extra sync | Compaction advances it in a refused copy, and a damaged log lowers it in the original. |
| Advance at each start | A copy that starts beside the original would make the original outdated. |
| Increment by one | Two copies that both advance stay equal. |
| A process that is refused as a duplicate marks its own directory | Heartbeats delayed across a restart can look like a duplicate, which would stop an honest node for good. |
| A field of the node's record | Each change would start a fleet epoch. |

A node asks for a new counter only after new pieces, at most once per `node.offline_timeout`. That is two syncs per node in 30 s,
and by calculation 670 rows a second for 20,000 nodes, in two log entries a second per coordinator. The survivor of a duplicate
is advanced without asking. A process at a new address waits one timeout first, so that duplicate detection precedes it.

What remains: a copy that lacks only the last 30 s of pieces is not outdated. A copy serves until its first heartbeat is
answered, because a node must serve during a coordinator outage. A program without counters is accepted, so a downgrade works.

## Evidence

A cluster of 42 nodes written by a299222 was restarted with this code. All 42 stores got a manifest, and `admin verify` found no
missing piece. An empty tmpfs mounted over one old store was refused. The old node program then ran on a bound store.

The lab's `wipe` and `roll-back` faults keep the node's current manifest, as a cheater would, so they still test the audits.
