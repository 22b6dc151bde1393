# procedures-3: a coordinator that joined during a trial restore refused all requests

**Found by** a model that tested the fix of [operator-1](operator-1-trial-restore-stops-live-cluster.md). The new coordinator stayed passive until its restart.

**Cause.** With an empty disk, its members were those of its file, which included a removed one. It recorded the incarnation of the trial there.

**Fix.** An empty coordinator, which serves nothing, heeds no answer of another cluster. The fix of
[procedures-1](procedures-1-restart-lets-trial-stop-cluster.md) also hides the trial from it. There is no cost.

**Test.** `TestEmptyCoordinatorIgnoresAnotherClusterAtAConfiguredAddress`.
