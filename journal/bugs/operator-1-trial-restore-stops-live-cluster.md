# operator-1: a trial restore on a former coordinator's host stopped the live cluster permanently

**Found by** a model that tested the operator's procedures.

**How it showed.** A cluster had been restored onto new addresses. A later trial restore at one of the old ones made all three live
coordinators write `SUPERSEDED` and exit.

**Cause.** Live coordinators call their predecessors' addresses, and those in their configuration files, to stop any survivor there. They also
obeyed the answer, and a trial has a higher incarnation. Gateways, workers and nodes keep former addresses too, in their files and tokens.

**Fix.** A former address no longer has authority.

- A coordinator heeds the answer of another cluster only from the address of a present member. A real restore elsewhere calls the old
  coordinators itself once the nodes have moved, as before.
- A router ignores a higher incarnation that has no [fleet lease](history-5-known-old-quorum-acknowledges-lost-writes.md), unless it is at
  a member's address or no other cluster has answered.
- A node stops using its token's addresses once a heartbeat has given it the members. A new token counts again.

**What remains.** A trial at the address of a present member is a real restore, since nothing distinguishes the two.

**Cost.** A real restore at former addresses needs new tokens for the nodes, like one at new addresses. Nodes of 7556186 still try their token's
addresses when no member answers.

**Tests.** `TestTrialRestoreAtAFormerAddressDoesNotStopTheCluster`, `TestTrialRestoreAtAFormerAddressIsNotFollowed` and
`TestOnlyANewTokenAddsCoordinatorAddresses`.

**Expected failure.** A gateway or worker that starts while no live coordinator answers follows a trial at a former address in its file.
`TestTrialRestoreIsNotFollowedWhileNoLiveCoordinatorAnswers` shows this for their router, with fake coordinators.
