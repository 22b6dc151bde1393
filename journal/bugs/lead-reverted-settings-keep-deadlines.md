# Lead: more deadlines kept the value of a reverted setting

A model found these by reading every use of a duration setting, after [statements-2](statements-2-reverted-interval-keeps-trash-in-quota.md).
The first two were repeated on separate processes, and the others only in unit tests.

| Setting | Effect after it was lowered again | Fix |
|---|---|---|
| `service.interval`, `service.challenge_interval` | Piece challenges stayed postponed: 0.1 MB in 40 s, and 19 MB with the fix. | Each interval limits the stored times to the current settings. |
| `node.offline_timeout` | A probe round delayed the detection of a mass outage: 43 s after a value of 150 s, and 16 s with the fix. | A round lasts at most 18 s. |
| `node.offline_timeout` | One probe confirmed an outage for the old timeout. | The confirmation lasts at most the current one. |
| `node.offline_timeout` | A restarted node's retry delay grew to a third of the saved value. | It is at most 10 s. |
| `audit.challenges_per_day` | Reports about a node started no probe. | Each round limits that time. |

**Cause.** Each time was computed once from the setting.

**Unchanged.** An audit that is already leased keeps its `audit.timeout`. After a large fleet change, the checker scans at every small one
for half of the offline timeout of that moment. Uploads resumed 5 s after a reverted `node.minimum_free_space`.

**Tests.** `TestRevertedIntervalsPostponeNoChallenge`, `TestLongOfflineTimeoutDoesNotProlongAProbeRound`,
`TestProbeUnderARevertedTimeoutConfirmsNoLaterOutage`, `TestSavedLongOfflineTimeoutDoesNotDelayRetries` and
`TestRevertedCoverageIntervalPostponesNoProbe`.

**Cost.** One pass over the nodes in each audit round and each service interval.
