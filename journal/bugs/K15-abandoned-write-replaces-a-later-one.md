# K15: an abandoned write replaced a later one for 5 s

**Found by** a model that listed the journal's limits. A client closed its connection just after the gateway's last check, and wrote the key through another gateway.
With a round trip of 0.8 s between the first gateway and the coordinators, as separate processes, 9 of 9 later puts and deletions were undone.

**Cause.** The [apply deadline](../abandoned-writes.md) bounds the delay, but does not order the writes.

**Fix.** A leader issues strictly increasing deadlines, and remembers for 5 to 10 s the latest one that has entered the log for each key, part or bucket name. It refuses an
earlier one as expired, so the gateway renews it and checks the connection again. The check runs where the entry is appended, because any earlier one races with the
later write. A new leader knows no such records, and refuses the deadlines from before its term. No command or protocol changes, and a refusal costs no log entry.
The same run then undid 0 of 9.

**Rejected.** A check in apply needs a row for each write, also for the deletion of an absent key, and a feature version. Refusing after any change of the key would make all
concurrent writers refuse each other; only an overtaken one is refused now.

**Open.** Near writers overtake every attempt of a distant one, so its fourth deadline is admitted unchecked. Unbounded refusals would starve it, and making the others wait
would tie a key's rate to its slowest writer. A close that reaches the gateway late is [inherent](../abandoned-writes.md#when-the-close-is-late), and
`TestGateway/*/DelayedRequestUndoesNoLaterWrite` is expected to fail.

**Test.** `TestAbandonedWriteDoesNotUndoALaterOne`, `TestPartConflictsOnlyWithItsOwnNumber`, `TestAbandonedBucketCreationDoesNotFollowALaterOne`,
`TestAbandonedBucketDeletionDoesNotFollowALaterCreation` and package `writeorder`.

**Cost.** Two round trips for each refusal, and one renewal for each write that spans a change of leader. In one run each on a busy machine, the distant put of a key that
8 near clients wrote continually took 8.0 s instead of 3.2 s. Those clients made 3,758 puts in 10 s, against 3,513.

A deletion of a bucket has no request ID, so all deletions of one bucket within 10 s share the three refusals.

The stale writers of `nimbara-lab faults` commit without the Go client, which would renew the deadline. One got this refusal in 1 of 60 seeds, and the check now counts it as retryable, as the client does.
