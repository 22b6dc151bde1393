# procedures-1: one restart let a trial restore at a member's former address stop the cluster

**Found by** a model that tested the fix of [operator-1](operator-1-trial-restore-stops-live-cluster.md). A coordinator had moved, and a trial ran on its old host
under its name. During its restart, the other four wrote `SUPERSEDED`. An idle gateway also followed that trial.

**Cause.** A former address stays a candidate, and the first that answered with the member's name became its address, which has authority.

**Fix.** A restore that awaits a join token has kept no member's address, so it has no authority at any. It shows its identity only to its own
members, and routers with a current member list and the address resolver ignore it. A coordinator that follows a leader also selects no address
with a higher incarnation that lacks the fleet.

**Cost.** None for a restore that keeps an address.

**Tests.** `TestRestoreAtNewAddressesShowsItsIdentityOnlyToItsMembers` and `TestIdleRouterIgnoresATrialRestoreAtTheAddressOfARemovedMember`.
The resolver's part was checked only by the reproduction on separate processes.
