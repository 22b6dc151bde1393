# transfers-1: a PUT that spanned its bucket's re-creation repeated a deleted version's date

A model that tested the fix of [requests-2](requests-2-late-last-modified-hides-change.md) found it. Date conditions gave 304 and 206.

**Cause.** A tombstone belongs to a bucket ID, but an upload commits in the bucket that has the name after its first segment.

**Fix.** The start of an upload counts at the earliest from 2 s after its bucket's creation.

**Test.** `TestUploadDateFollowsTheCreationOfItsBucket`.

**Cost.** A sync misses a change of an upload's source within those 2 s.
