# pages-4: the dashboard and `admin status` showed the ordinary limit during an emergency

**Found by** a model that used the pages in a browser. The time to safe was computed from that limit too.

**Cause.** Both read `repair.bandwidth_limit`, and only workers learned of an emergency.

**Fix.** `ListWorkers` reports the scheduler's decision, and `RepairStatus.BandwidthLimit` is the limit in force. The forecasts of `at-risk` and `--dry-run` still
state the ordinary limit, at which all work ends at the latest.

**Test.** `TestBrowserExplainsTheFaultsOfNodesAndSegments/emergency`.
