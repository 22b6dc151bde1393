# An overloaded gateway completed a tenth of its capacity

**Found by** a model that measured overloads (K30). A gateway on one core completed 4,860 HEADs a second on 3,000 connections, and 460 on 3,500.

**Cause.** A request beyond its account's 3,072 connections was refused at once, as was one for which the gate predicted a timeout. A refusal verifies a signature, encodes
an error and writes a log line, and so costs about as much as a HEAD. The 428 refused clients repeated it without any wait, while the admitted ones waited for permits.

**Fix.** A refusal for overload is sent 2 s after its request began. Until then its connection holds no share, and is the first to be evicted. An evicted or closing one
keeps only its descriptor and the bytes of the response, up to 32,768 of them. The accept loop is at most 256 connections ahead of their goroutines.

| Connections to one core, without a pause after a refusal | Goodput before | After |
|---|---|---|
| 3,500 | 10% | 71% |
| 6,000 | not measured | 49%, 68% |
| 10,000 | not measured | 14% |

Single runs on a loaded machine. Each connection beyond the share still causes a refusal every 2 s, so about 10,000 of them saturate a core.

**Rejected by analysis.** Pacing the accepts of a full gateway keeps the goodput at any load, but the new connections of other accounts then wait in the same kernel queue.
Behind a load balancer, only the request tells them apart.

**Cost.** A client learns of a certain refusal 2 s later.

**Test.** `TestGateway/RefusalsAreDelayed`. `TestRefusalsLeaveHalfOfTheProcessorsToAdmittedRequests` is the expected failure of the remainder. A delay that grows with the waiting refusals
was not built: it would also lengthen a stop, and beyond 32,768 of them a gateway must answer at once anyway.
