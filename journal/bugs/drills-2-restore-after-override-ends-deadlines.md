# drills-2: the restore of a backup that followed an override ended a key's grace early

**Found by** a model that tested restores and overrides. 15 s after `key rotate --grace 50m` and a restore, the old key was refused, and
`key list` showed it as active.

**Cause.** Every group started at the time of the latest dump. An override puts the shards at least an hour ahead, so control time skipped that much.
Join tokens and every other deadline in control time were affected too.

**Fix.** The control group starts at the time of its own dump plus the backup's age.

**Cost.** None.

**Tests.** `TestRestoreContinuesControlTimeFromItsOwnDump` and `TestRestoredControlGroupHasItsOwnStartTime`.
