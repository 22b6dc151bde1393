# status-4: three states of a recovery had a wrong alert or none

**Found by** models that tested recovery.

| State | Report and cause | Fix |
|---|---|---|
| A restore awaits a join token | `mass_silence` blamed the network, because refused nodes answer probes. | `join_token_needed` replaces it in `status`. The runbook of the Prometheus alert names the case. |
| The access lock refuses a coordinator | `slow_network`, because it received gossip but no answer to its probes. | The transport reports the refusal, which becomes the only cause, `locked_out`. The unlock discards those probes. |
| The fleet lease has expired | No alert, although every write failed. | `fleet_lease_expired`, a metric and a rule. |

There is no cost.

**Tests.** `TestMissingJoinTokenReplacesTheMassSilenceAlert` and, on separate processes, `TestRestoreAtNewAddressesAsksForAJoinToken`,
`TestLockedOutCoordinatorReportsTheLock` and `TestExpiredFleetLeaseRaisesAnAlert`.
