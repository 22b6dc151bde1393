# linear-3: after a change of leader, a denied write is reported as an outage

**Found by** a model that tested the product. During a rolling restart, 11 to 13 of 17,000 forbidden deletions got 503.

**Cause.** A follower's refusal has the status of an unknown outcome, so the client assumes that the attempt may have been applied.

**Fix.** A status states what is known to have no effect: this attempt, or every attempt of the write. The first holds for a commit that ends before its
authorization, as at a follower. The second holds for a denial by the key's scope, which never changes, for a stored denial, and for a deleted bucket without
a stored result. So an attempt whose connection broke no longer hides those either.

**Rejected.** Marking every `NotLeaderError` is wrong for a bucket's deletion, which can get one after its first step.

**Test.** `TestRefusalOfACommitStatesItsScope` and `TestRefusalIsReportedIfNoAttemptHasAnEffect`. They replace an expected failure that compared two statuses.

**Open (K44).** A put whose bucket is deleted and created again meanwhile still fails as unavailable, which clients retry. Its plaintext is gone, so it cannot be
repeated. Answering `NoSuchBucket` was tried and dropped: a lagging control replica can start an upload with the ID of a bucket that was replaced before the
put began. `TestPutThatOverlapsTheRecreationOfItsBucketIsNoOutage` is expected to fail.
Two further fixes were considered and not built. A shard could store the time of its seal, and answer `NoSuchBucket` to an earlier ticket of its current term; S3 clients would then
fail where their retry now succeeds. Keeping the plaintext until the commit would hold memory during every outage of a shard.
