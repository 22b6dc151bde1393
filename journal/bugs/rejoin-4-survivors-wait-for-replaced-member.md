# rejoin-4: after an override, restarted survivors waited for a dead member that had been replaced

**Found by** a model, once, in a random schedule: an override, `replace` during the access lock, and SIGKILL of the survivors 0.2 s later.

**Cause.** A restarted replica polls the excluded members until they leave the member list. They leave only once every group has a leader.

**Fix.** The poll omits an excluded member if the local disk had its removal at the start, and the removal still holds. Such a member has not
become a voter after that disk's state, even if the disk is an old image.

**Rejected.** A removal that is known only from a peer is no such evidence: the member may have rejoined, and hold the only current copy.

**Limit.** A group that kept its leader was not overridden, so the dead member is still its voter. A restart of its other replicas is
[history-6](history-6-known-running-majority-stalls.md), and needs another override.

**Cost.** If such a member has continued alone by another override, the survivors do not wait to learn that, as after a completed removal.

**Test.** `TestSurvivorsRestartWithoutAnExcludedMemberThatIsBeingReplaced`.
On separate processes, access could not be unlocked without the fix, and could with it. One of 4 shards then showed the limit.
