# Versioning

**Decision.** The table of objects holds only current versions. Noncurrent versions and all delete markers are in a second table, the *archive*,
newest first. Apply assigns a sequence number, and the version ID contains it. Each shard stores the bucket's state, and apply alone decides
what a write keeps.

## Problem

Deletes and overwrites were permanent, which archive customers do not accept, and object lock and lifecycle rules both need versions. The
constraints were that unversioned buckets get no slower, that a key may have 100,000 versions or delete markers, and that no write destroys a
version after PutBucketVersioning has returned.

## Rows

Only the chosen layout was built. The others were rejected by the work that they need per call.

| Layout | Cost |
|---|---|
| All versions in the table of objects, whose keys had room for that | A GET becomes a seek, which no Bloom filter shortens. A listing must step over every deleted key, so one page can cost millions of rows. |
| The latest delete marker in the table of objects, older rows elsewhere | The same listing cost. |
| **Only live, current versions in the table of objects** | Chosen. The code of GET and ListObjects does not change. Deleting the latest version moves one row back. |

A third table has one small row per key with archived versions: the sequence numbers of the newest one and of the null version. Every lookup is
therefore a point read. The first plan found the newest row by a seek from the start of the key. Tools delete versions newest first, so each
seek would have passed the store's deletion markers of all earlier ones, inside apply: 5 billion steps for 100,000 versions.

`versionWriter.destroyVersion` and the unversioned branch of `addVersion` are the only places where a customer's write destroys a version, and
`purgeVersion` the only one for an account's deletion. Object lock belongs there. A listing index has to follow `writeCurrent`, `removeCurrent`
and `purgeVersion`. A destroyed version is then [retained](retained-versions.md) like any other.

## Version IDs

The mutation's ID was the obvious version ID, and is known before the commit. But its time is that of the ticket, so it does not give the order
of commits, and it would need an index from ID to position. An ID is instead the sequence number and 64 random bits. The sequence number is the
shard's time, or one above the previous version's if that is higher. The random bits keep an ID from naming another version after a restore.

An ID is also a position, so a listing continues after its marker has been deleted, which is how every tool empties a bucket. `null` is not a
position. If a page ends at a null version that is noncurrent or was written during a suspension, its `NextVersionIdMarker` is an ID made of
the sequence number. At first a version from before versioning kept the marker `null`. A suspended put then moved that marker to the top of the
key, and the next page repeated all of its versions.

The price is that a copy whose status 200 is sent before its commit cannot report `x-amz-version-id`.

## The bucket's state

Authorization reads a local replica of the control group, which may lag, so a state read there could destroy a version. The control group stores
a configuration with a revision, its leader proposes that in every shard, and then records the confirmation. A later leader resumes it. Enabling
takes 19 to 26 ms with 128 shards on one machine.

While shards disagree, the reported state is the one that promises less: not `Enabled` until the confirmation, and `Suspended` from the start.

An override can make a shard lose that entry. Instead of another reconciliation pass, every write carries the configuration that its proposer
knows, and the shard keeps the higher revision. Revisions are control times, so those after a restore exceed the lost ones. One case remains: if
only the control group loses a change, the shards follow it although it is not reported, until the customer sets the state again.

Apply reads the configuration from the store. A cache would hold 60,000 buckets in each of 128 shards.

## Other choices

- A copy onto itself changed the row in place. If versioning keeps that version, the shard refuses the update and the gateway stores the data
  again. Sharing segments between versions would need reference counts in deletion and accounting. The first implementation committed
  that copy unconditionally, so it could undo a concurrent put. It now requires its source to be current, and otherwise starts again.
  That still dropped the tags of a concurrent PutObjectTagging, in 6 of 12 trials with 2 MiB. Each version therefore counts its updates, and
  the copy requires that count too. Comparing the attributes themselves would put kilobytes into a condition.
- A delete marker needs no object, so deletes could add rows without limit. The first implementation refused markers at the storage quota. That also
  refused the delete of a null version in a suspended bucket, which frees space. They are now refused only when the account's metadata fills its quota.
- `delete-lost` at first removed the version by its ID, which silently made an older one current. It now leaves a delete marker.
- A coordinator of ad2f78fe ignores a version ID, and would delete the current object. The client therefore requires feature version 4 in the reply
  that begins the write. A client of that release would take a delete marker for an empty object, so a request must ask for markers.
- versitygw's listing groups delete markers before versions, and has dates in seconds, by which rclone names versions. The gateway writes its own.

## Measurements

All processes shared 4 cores of a busy 32-core machine: 3 coordinators, 128 shards, 42 nodes and the Go client.

`go test ./test/e2e -run '^$' -bench VersionsOfOneKey -v`, one run, with empty objects:

| One key with | 1 version | 100,000 versions | 100,000 delete markers |
|---|---|---|---|
| HEAD | 0.77 ms | 0.73 ms | 0.91 ms |
| HEAD of the oldest version | 0.81 ms | 0.84 ms | 0.99 ms |
| List objects | 7.4 ms | 25 ms | 7.8 ms |
| List up to 1,000 versions | 8.1 ms | 36 ms | 17 ms |
| Write all, 128 at a time | | 13.8 s | 16.0 s |
| List and delete all | | 9.8 s | 6.6 s |

The 25 ms were not expected. The likely cause is that Pebble's iterator steps over the superseded values of the current row, which it keeps
until a flush, as it would for an unversioned key. A seek past each listed row gave 11 ms, and 25 ms for versions. It was not kept, because it
adds a seek per row to every listing.

Operations a second in an unversioned bucket, as median and range of four alternating runs. Objects are empty unless a size is given.

| Operation | ad2f78fe | With versioning and retained versions |
|---|---|---|
| Put | 6,136 (5,863 to 6,870) | 5,706 (5,015 to 6,384) |
| Overwrite | 5,300 (4,611 to 6,020) | 5,820 (5,200 to 6,026) |
| HEAD | 17,900 (16,887 to 19,558) | 19,436 (17,018 to 20,317) |
| HEAD of an absent key | 15,556 (14,945 to 16,256) | 15,006 (13,837 to 16,784) |
| List 1,000 keys | 110 (104 to 116) | 104 (97 to 117) |
| Delete | 5,839 (5,284 to 6,478) | 5,705 (4,772 to 6,596) |
| Put of 64 KiB | 550 (438 to 628) | 527 (455 to 625) |
| Overwrite of 64 KiB, which is retained | 605 (468 to 655) | 557 (436 to 660) |

Every pair of ranges overlaps, so these runs cannot show a difference below about 10%. The added work is one point read per write, and one per miss.

On 140 nodes, 1,593 concurrent puts and deletes of 4 keys ran while each coordinator was killed in turn. Every acknowledged version was listed once,
in real-time order, and read back. The same held after three garbage collection cycles, the loss and repair of 3 of 7 regions, and a restore.
