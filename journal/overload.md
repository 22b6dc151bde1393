# Refusing overload

**Decision.** Gateways and coordinators share one queue, `internal/rpc/overload`. It lets a burst wait, refuses a lasting excess
quickly, and counts a request for at most 1 s.

## Problem

A saturated gateway queued requests for 10 s ([fleet-scale.md](fleet-scale.md)), and a saturated coordinator for 15 s
([coordinator-scale.md](coordinator-scale.md)). Each got its own limit on executing requests; those entries have the measurements.
The two implementations differed in two ways.

| Question | The gateway's | The coordinator's | Chosen, by analysis |
|---|---|---|---|
| When is a burst an overload? | Once the queue has not been empty for the burst timeout | Once a request has waited for the whole burst timeout, and until 5 s pass without a refusal | The coordinator's |
| How long does a request hold its permit? | At most 1 s | Until it ends | The gateway's |

The backlog of a failover can keep the queue occupied for longer than any request waits in it, and should cause no refusal. The
cost is a later first refusal: at twice the capacity it comes after 4 s instead of 2. No request waits longer than before.

Without the lease, the requests for one shard that has no quorum could take every permit of a coordinator, which then refused the
requests for its healthy shards. A review found that by reading; `TestRequestForAStalledShardCausesNoRefusal` covers it.

`internal/rpc/overload` is the one implementation. The gateway's overload figures in fleet-scale.md predate it.

## Retries

A refused request has no effect. A client has a budget of 64 retries, and regains one per 20 successes. Without a retry left, the Go client
returns `ErrResourceExhausted`, and a gateway answers `SlowDown`. The later segments of an upload or download are retried until their
timeout, outside that budget.
