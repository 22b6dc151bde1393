# override-1: the receipts of a repair could outlive a recovery override

**Found by** a model that read the code. It was reproduced in the repair service, not on separate processes.

**Cause.** An override sets a shard's time to an hour after its last entry or the wall clock. After an earlier override the lost entries are
already an hour ahead of the clock, so a survivor that lags gains less on them, or nothing. Under a bandwidth limit, a commit window can also
exceed the hour. A delayed worker could then list pieces that a filter of the lost history had collected. Tickets name their incarnation; leases did not.

**Fix.** The upper 24 bits of a lease ID are those of the incarnation, and the leader refuses the results of another one. Workers of every release
return that ID. By reading, filters need no change: a node ignores them until their time passes that of its last one, and then first restores its trash.

**Rejected.** No margin suffices, because a survivor cannot know how many overrides it has missed. A request's fleet epoch is that of the commit, not of the lease.

**Cost.** Repairs in progress at an override are repeated. In a cluster that was ever recovered, so are those that a leader of 7556186 has leased
when an upgraded one takes over.

**Test.** `TestReceiptsOfAnEarlierIncarnationAreRefused`.
