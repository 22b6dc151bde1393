# operations-4: TaskPaused never fires for paused lifecycle rules

A model that tested the product found it. `nimbara_paused` had no series for them.

**Cause.** The metric's list of settings lacked `lifecycle.paused`.

**Fix.** It has that series.

**Test.** `TestEveryPauseSettingHasASeries`, which also covers later settings.
