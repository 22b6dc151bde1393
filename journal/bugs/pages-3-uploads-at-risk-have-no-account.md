# pages-3: "At risk" did not name an account that had only unfinished uploads

**Found by** a model that used the pages in a browser. The account filter showed the cluster's number.

**Cause.** A shard counted its uploads at risk without their accounts.

**Fix.** It also counts them by account. The page and `admin at-risk` have two more columns. A shard on an earlier release adds only to the total.

**Tests.** `TestAtRiskReportCountsUnfinishedUploads`, and `TestBrowserShowsNoSafeFleetAfterNodesFailDuringALossOfQuorum/account_with_only_an_upload`.
