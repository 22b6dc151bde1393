# ledger-8: a trial restore told the live webhook that every node was offline

**Found by** a model that unlocked a trial behind a firewall. The endpoint got 42 signed events.

**Cause.** The backup has the webhook, and delivery waited only for the unlock.

**Fix.** It also waits while the restore [awaits a join token](restore-5-returning-nodes-follow-trial-restore.md). A real restore at new addresses
delivers its queue after that token.

**Test.** `TestRestorePostsToTheWebhookOnlyOnceItIsAccepted`, which fails if the stored flag is ignored.
