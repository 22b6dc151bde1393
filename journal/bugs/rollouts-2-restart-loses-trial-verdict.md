# rollouts-2: a recognized trial restore posted to the live webhook after a restart

**Found by** a model that tested the fix of [recoveries-3](recoveries-3-trial-posts-to-live-webhook.md).

**How it showed.** The trial restarted while the live coordinators were paused for 8 s, and posted a second `node.offline` for one node.

**Cause.** The verdict was only in memory, and one unanswered probe accepted the restore. The alert `join_token_needed` ignored the verdict
altogether, so `status` did not report why such a cluster refused its nodes.

**Fix.** The coordinator stores the verdict in the file `TRIAL`, with its cluster ID. The webhook then received no event from the trial.
`GetProgress`, the source of the alert, includes the control leader's verdict.

**Limit.** Each coordinator has its own verdict. One that has never reached the live cluster with its present data directory still acts as a real
restore: see [procedures-2](procedures-2-trial-of-older-backup-takes-nodes.md).

**Cost.** Only a join token ends the verdict, and a restart no longer does.

**Test.** `TestTrialVerdictPersistsAcrossARestartWithoutTheLiveCluster`, on separate processes. A second such test, for the 2 s before the first
verdict, was discarded: it also passed when delivery ignored that state. The test of recoveries-3 covers it in one process.
