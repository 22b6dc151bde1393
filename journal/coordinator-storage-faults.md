# Storage faults of a coordinator

**Current decision:** any failed read or write of either Pebble database, and any corruption, ends the process with one
line that names the directory and the cause. The process does not wait for its goroutines or close the databases. An alert
on free space comes first. Every flush releases the snapshots that groups keep for their readers.

## A full disk

Pebble retries a failed flush in a loop, and reports it only to a listener that logged it. `Flush` never returned, so the
coordinator kept leading, reported ready, and hung on SIGTERM.

| Option | Judgement |
|---|---|
| Treat it as unfit to lead and keep running | Rejected. Writes stall after four memtables, so the replica is no use as a follower either |
| Cancel the context and shut down in order | Rejected. Commits, ingestion and `Close` all wait for the flush |
| Panic in the listener | Stops the process, but buries the cause under a stack trace, and cannot be tested in process |
| **Record the failure, and stop waiting** | Chosen. `Flush`, `Host.Run` and `Host.Close` select on it. A crash is already safe at any moment |

The siblings: `cluster init` and a restore hung in the same `Flush`; a read that failed with EIO was returned to one caller
for ever; and a failed sync of the log was a panic. All now end with `ErrFailed`. A failed write of Pebble's manifest is still a
panic with the cause in its first line, because Pebble's `Fatalf` must not return.

## The pinned snapshot

A group keeps its last snapshot for the next reader, and renews it at each commit. A group without a local replica opened one
at start and never committed. All groups share one database, so that snapshot kept every tombstone written since the start:
197 MB against 12 MB after 390,000 objects were put and deleted.

Not caching the snapshot of an absent replica would fix that case alone. A replica whose group has no leader pins one in the
same way, so each flush now releases all of them. A busy group pays one mutex acquisition per flush.
`TestDeletedRowsFreeTheirSpaceWithMoreMembersThanReplicas` times out without the release.
