# One account's uploads or documents delayed all others by over 10 s

**Found by** a model that overloaded a gateway on one core with each kind of request, from 4,000 connections. With uploads of 2 MiB, completions of 10,000 parts, or lifecycle
and CORS documents, almost none completed, another account's requests took over 10 s, and the gateway's self-test failed.

| Cause | Fix |
|---|---|
| The gate counts requests, and Go runs each for 10 ms. Hundreds that hashed or decoded were runnable | They wait for their account's share of the processors: a document while it is decoded, and an upload after each 256 KiB |
| Their permits expired after 1 s, so the gate admitted more | The permits stay while the account waits for processors |
| A document was read and hashed before its certain refusal | The gate is asked after the first 16 KiB |
| Downloads waited for memory after their clients had left, so nothing completed for 12 s after the overload | After 2 s, one that waits for memory is refused once its client has sent a FIN |

A released share starts its successor ahead of the global run queue, in which the goroutines wait that the network has woken. In the first version they starved, and the gateway took
its connections to the coordinators for stalled. The successor now yields once.

| Overload, single runs on a loaded machine | Goodput before | After | The other account's slowest operation afterwards |
|---|---|---|---|
| Uploads of 2 MiB | 0 | 42% | 3.3 s |
| 1,000 lifecycle rules | 1 a second | 20 a second, 67% | 1.7 s |
| 100 CORS rules | 2% | 55% | 1.4 s |
| Completions of 10,000 parts | 0 | 1 of 6 a second | 3.3 s |

The first column had a `memory_limit` of 512 MiB, and the second 1 GiB. The rest of the core goes to 1,200 refusals a second.

**Rejected by analysis.** Weights by size would refuse the slow uploads of an idle gateway. A limit that follows the scheduler's latency would also throttle the accounts with cheap requests.

**Cost.** One account decodes large documents on at most three quarters of the processors. A client that sends its FIN before a download has begun gets `SlowDown` if that still waits for memory after 2 s.

Below its capacity, a gateway's CPU time for a request was the same before and after these changes and [the delayed refusals](gateway-refusals-take-the-processors.md), in three alternating runs:

| µs | HEAD | GET of 4 KiB | PUT of 4 KiB | PUT of 2 MiB |
|---|---|---|---|---|
| Before | 222 to 243 | 792 to 929 | 857 to 871 | 15,900 to 17,400 |
| After | 233 to 234 | 808 to 871 | 835 to 1,071 | 15,600 to 16,000 |

**Tests.** `TestWorkOnBodiesWaitsForTheAccountsShareOfTheProcessors`, `TestDocumentIsNotReadIfTheGateWouldRefuseIt` and `TestWaitingDownloadEndsOnceItsClientHasLeft`.
