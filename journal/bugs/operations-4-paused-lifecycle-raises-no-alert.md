# operations-4: TaskPaused never fires for paused lifecycle rules

A model that tested the product found it. `nimbara_paused` had no series for them.

**Cause.** The metric's list of settings lacked `lifecycle.paused`.

**Fix.** It has that series.

**Test.** `TestEveryPauseSettingHasASeries`, which also covers later settings.

**Sibling.** `WebhookFailing` took the minimum over the coordinators' replicas, so one that was cut off but scraped suppressed it. Only a current replica now
exports the metric, and the rule takes the maximum. `TestOnlyACurrentReplicaExportsThePendingEvents` and a case in `rules_test.yml` cover that.
