# Scoped keys

**Decision.** A key lists permissions, and may have a prefix and a lifetime. The coordinator checks reads when it authorizes them, and every write in
the one function that proposes it. Whether a write would destroy data is decided in apply.

## Problem

Every key that could write could also delete. A permission for deletion alone is not enough, because an overwrite destroys as much.

## Overwrites

| Option | Result |
|---|---|
| Give each put of such a key the condition `If-None-Match: *` | It would also refuse the harmless overwrite in a versioned bucket. |
| Let the proposer look at the bucket's versioning | Its control replica may lag behind a suspension. |
| **Mark the mutation, and let apply reject it if it would destroy a version** | Chosen. It also covers multipart completions and in-place changes of metadata. |

## Other ways to destroy data

- **Lifecycle rules.** Setting one needs the permissions of its deletions.
- **Tags.** A key that only writes could give every object the tag that an existing rule expires. While such a rule exists, changing tags needs both
  permissions for deletion.
- **Legal holds.** If `delete-versions` released a hold, the hold would not protect from the one key that it is for. That needs `configure`. A separate
  permission for locks, as Backblaze has, would make kopia fail with the obvious list `read,list,write,delete`.
- **Segment IDs.** `GetSegment` names no object key, and an opaque ETag contains the segment's ID. A key with a prefix must therefore send the digest
  of the segment's encryption key, which it has only if it has read the object.

A key without `configure` is told that a bucket of its account exists instead of being denied, because rclone creates the bucket before each upload.
A batch deletion denies each key by itself, as S3 does. The denial is part of the log entry, so a repetition gets the same outcomes.

## restic

restic must delete `locks/`. A second prefix for deletions would allow an append-only key in an unversioned bucket, but that key could not prune, and
the retry of an upload whose response was lost would be refused. With versioning, `delete` only adds markers, and all of restic works.

## The previous release

No old coordinator can meet a scoped key: its fields are refused until the control group has feature version 4, and an old program stops at that
version. An old gateway makes no decision of its own. The rolling upgrade test checks both with the programs of ad2f78fe.
It found that a refused overwrite, which at first had an error of its own, reached that gateway's clients as status 500.
