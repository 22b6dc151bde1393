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
- That still let a gateway follow the trial permanently if it started while no live coordinator answered. So a restore that
  [awaits a join token](restore-5-returning-nodes-follow-trial-restore.md) says so, and a router ignores it while an address outside its members is
  silent. It shows no topology to earlier releases. On separate processes, a gateway of either release then read 5 of 5 objects, instead of 0.
- A node stops using its token's addresses once a heartbeat has given it the members. A new token counts again.

**What remains.** A trial at the address of a present member is a real restore, since nothing distinguishes the two.

**Cost.** A real restore at former addresses needs new tokens for the nodes, like one at new addresses. Nodes of 7556186 still try their token's
addresses when no member answers. Programs of that release reach a cluster that was restored at new addresses only after its first token.

**Tests.** `TestTrialRestoreAtAFormerAddressDoesNotStopTheCluster`, `TestTrialRestoreAtAFormerAddressIsNotFollowed`,
`TestTrialRestoreIsNotFollowedWhileNoLiveCoordinatorAnswers`, `TestRestoreAtNewAddressesIsHiddenFromEarlierRouters` and
`TestOnlyANewTokenAddsCoordinatorAddresses`.
