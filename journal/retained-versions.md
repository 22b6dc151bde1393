# Retained versions

**Decision.** From feature version 4, an overwrite or a deletion moves the segment records of the destroyed version to a table that no scan
reads. A gateway's lookup by version falls back to it for 10 minutes plus 1 s per KiB, at most 24 hours. Single segments of up to 32 KiB are not retained.
From feature version 5, a running download [renews the period](bugs/K13-slow-download-outlasts-its-retention.md).

## Problem

A gateway looks up each segment of a response when it needs it. If the version is gone by then, it can only close the connection. rclone and s3cmd
then request the rest without `If-Match`, join two versions, and exit with status 0: 10 of 11 downloads in
[the first test](bugs/witness-2-overwrite-mixes-downloaded-versions.md).

## Options

| Option | Result |
|---|---|
| Fetch all orders in advance | They expire after an hour, and keep a revoked key reading. |
| *Pins*: the gateway holds signed copies of the records | Released in ad2f78fe. It caused four more bugs and needed renewal calls, 1/32 of the gateway's memory and seven exceptions in the manual. One exception was every range within a segment, so every single-part object up to 64 MiB. A copy [cannot follow repair](bugs/pins-1-stale-holders-after-repair.md). |
| Delay the whole deletion | Deleted data stays audited, repaired and charged. |
| Leave the record in place with a flag | Every scan must test the flag, and reads dead rows. One omission charges a customer or penalises a node. |
| Copy the records under (version, offset) | One seek per lookup. But a version of 100,000 segments moves in about 100 entries, and a lookup in between needs both layouts. |
| **Move only the records, and keep the part and extent rows** | Chosen. The ordinary lookup runs unchanged over a reader that tries both tables, so it is correct at every step of the move. |

Pins were chosen first to avoid a change of a replicated command. That was a wrong estimate: the change is one branch on the feature version.

## How long, and which versions

A fixed 24 hours would cost 4,000 overwrites a second × 86,400 s × about 700 bytes, or 240 GB, nearly all of it for small objects whose downloads
take milliseconds. A period proportional to the size bounds the rows by the deleted *bytes*: 1 GB/s of single-segment objects retains about
0.7 GB, and the base of 10 minutes adds 1.7 GB at 4,000 a second. These figures are computed, not measured.

The first plan was to retain only versions above the first window of 1.9 MB, which a gateway loads before it answers. That is wrong: under memory
pressure a slow client loses its window and loads it again. Exempting such windows from eviction would let 4,096 stalled connections hold 7.6 GB.
So the limit is 32 KiB, and a gateway never evicts the window of such a version. The size alone was not a sufficient test: the Go client can
store 32 KiB in 32 segments, and an overwrite cut 12 of 12 downloads of such objects.

A refused DeleteBucket briefly seals the shards in which the bucket is empty. The lookup at first reported that seal instead of reading the
retained rows, which cut 9 of 12 downloads beside three clients that repeated the call. Only the purge of the bucket ends them now.

## What remains

A response whose bucket is deleted is cut. Retained segments are not repaired, and nodes serve their pieces only
for `gc.trash_retention`. A client that resumes without `If-Match` after a network fault can join two versions, which no server can detect.
The Go client gets `ErrObjectChanged`: it can report that error, and a customer must not read deleted data.
