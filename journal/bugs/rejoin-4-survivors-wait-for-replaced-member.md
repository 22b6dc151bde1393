# rejoin-4: after an override, restarted survivors waited for a dead member that had been replaced

**Found by** a model, once, in a random schedule: an override, `replace` during the access lock, and SIGKILL of the survivors 0.2 s later.

**Cause.** A restarted replica polls the excluded members until they leave the member list. They leave only once every group has a leader.

**Fix.** The poll omits an excluded member if the local disk had its removal at the start, and the removal still holds. Such a member has not
become a voter after that disk's state, even if the disk is an old image.

**Rejected.** A removal that is known only from a peer is no such evidence: the member may have rejoined, and hold the only current copy.

**Cost.** If such a member has continued alone by another override, the survivors do not wait to learn that, as after a completed removal.

**Test.** `TestSurvivorsRestartWithoutAnExcludedMemberThatIsBeingReplaced`.
