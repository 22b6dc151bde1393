# Refusing overload

**Decision.** Gateways and coordinators share one gate, `internal/rpc/overload`. It has a queue for each authenticated account and one timeout,
and counts a request for at most 1 s. [Admitting a request once](#admitting-a-request-once) replaced the second, short timeout of the first design.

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

## Admitting a request once

One account that offered 2.5 times the capacity for listings, through eight gateways, got 7% of it, and 94% of another account's requests failed.
The collapse outlasted the load. There were three causes.

| Cause | Change |
|---|---|
| The coordinator's gate knew no accounts | It verifies the credential first. Invalid ones share one queue, so a caller cannot use another account's. |
| Each of a listing's 128 calls was refused by itself | A listing makes [one call per coordinator](listing-index.md), and the coordinators refuse the same listings. |
| One refusal shortened the wait to 25 ms for 5 s, which caused the next refusal | There is one timeout. |

**The same listings.** Twelve gates that each admit 40% at random complete almost none. These designs were compared by analysis:

| Design | Drawback |
|---|---|
| One coordinator admits, and the others are called afterwards | A further round trip, and it does not know the others' load |
| A listing that any coordinator has admitted cannot be refused | One idle coordinator admits everything into the queue of a busy one |
| Queues ordered by a random rank | Low ranks starve in a backlog that arrival order would have served |
| **Arrival order, with a timeout from 2 to 3 s by the listing's random rank** | Chosen. A queue's delay settles where just enough timeouts exceed it, and those are the same listings everywhere. |

In `TestOverloadedGatesAdmitTheSameOperations`, twelve gates at 2.5 times their capacity complete 84% of it.

**One timeout.** Every design with a shorter timeout during an overload kept the defect. Clients that wait 900 ms each and retry at once look exactly like
an excess, until the gate lets them wait. A state that expires regardless only alternates between the two. Entering it at the delay at which it ends has no
hysteresis, but refuses 1,000 parallel uploads that now succeed. The cost of one timeout is that an overloading account waits 2 to 3 s in each saturated
process, where it was refused after 25 or 100 ms. Slow refusals would also hold a connection each. So for 1 s after a refusal, the gate refuses on arrival a request
behind more than it recently served in one timeout. That never refuses what a wait would have served, unless the throughput has just risen.

A commit precedes its account's new operations, because it would otherwise spend its apply deadline in the queue.

**Weights.** A listing's cost is not known before it runs: nearly all ask for 1,000 keys. It takes one permit, plus one per 16 shards for the quorum round. It keeps
them while it waits for one of the permits that let listings read the store on half of the cores, so an expensive one holds them longer. Repair and heartbeats pass no gate.

**The gateway** admitted a listing twice: at its gate, and then within 20 s for memory. The gate's 1 s lease kept filling the second queue, and no listing succeeded in the
3 s after an overload. Listings now pass only a gate whose permits are that memory.

The client's separate limit for the calls of listings and bulk deletions is gone, and its other call limits are a `fairshare.Semaphore` with their own share rule.
[The measurements](listing-index.md#measurements) include the index.

## Permits last until the work ends

The lease of 1 s made the gate a rate limit for slow work, without a bound on what was in progress (overload-3, -4 and -7). Removing the lease would let one stalled shard
take every permit again. So each resource now has its own bound, which a request holds for as long as it uses the resource:

| Resource | Bound | Held until |
|---|---|---|
| Processors | The gate's permits, weighted by rows or bytes | The request ends, or exchanges them after 1 s |
| Requests that wait | 16,384 long-running permits. Without room, the request keeps its first permits | The request ends |
| A shard's apply | 16,384 rows for each shard | The entry is applied |
| Responses above 8 KiB | 256 MiB, and encodings on half of the processors | gRPC frees the buffer |
| A gateway's decoded properties, and its calls of a deletion | Two gates sized by `memory_limit`, as for listings | The request ends |

Each is divided between accounts. Weights alone were rejected for the shard: one goroutine applies it, so a weight that protects it leaves the other 127 idle.
gRPC cancels a stream's context before it has written the response, so the release is tied to the buffer. A connection that closes frees no buffer, so the collector releases those.

At 500 uploads and 2,000 downloads a second, three coordinators used 1.55 to 1.56 cores before these changes and 1.37 to 1.60 after, in three alternating runs on a shared machine.
The p99 of downloads was 7 to 25 ms before and 13 to 35 ms after. The saturated rate of single requests was not measured. [Batch deletions](bugs/overload-6-follower-backlog-delays-failover.md) are slower at saturation.
