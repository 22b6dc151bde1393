# A worker that cannot do its job

## Decision

Each worker measures itself, learns the best scores of its peers from the control leader, and suspends itself.
[The rules](#the-rules-in-detail) are below.

## Problem

In a299222, a worker without a route to the nodes kept leasing segments and bytes. With two workers, repair fell from 80 to 45 segments a second.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The leader weights byte leases by each worker's commits | An idle worker has no commits, so it is ready until the storm in which it fails. A new leader forgets the backoff |
| An absolute threshold on failed transfers | When half of the fleet freezes, every worker would stop, at the worst time |
| Job results alone | A suspended worker has none, so it would need trial jobs, which delay real segments |
| Probes and job results, compared with the best peer | Chosen. Workers are trusted, so the leader only relays scores |

Reaching no node at all suspends even the only worker, because each of its failed jobs would double a segment's retry delay. It returns without
a delay, since no other worker would do the work. Failed copies do not count, because one exiting node could otherwise suspend a worker.

## Measurement

`faults --partial --only cut-worker-nodes`, one run on a shared machine: the alert named the worker after 4.6 s, `/ready` gave the cause,
repair kept 96% of its limit, and none of 1,996 requests failed.

## A worker that is cut off from two regions

`faults --partial --only cut-worker-regions` failed in 7 of 7 runs: repair kept 83 to 88% of its limit, and the bound is 90%.

**A wrong guess:** that worker's jobs succeed about half as often as its peer's, so it suspends itself only after 30 s. Raising the
ratio to three quarters for a score with 40 samples gave 86 to 88% in three runs. The suspension came no sooner in the run that I read,
probably because the worker never has that many samples. It was not kept.

The bytes were lost elsewhere. A stalled connection stays open for 30 s, and every call on it leased bandwidth first. Now the calls
of repair wait without a lease once the pool's probe dial of that node has failed too. Two runs kept 96%. A third ended before its fault,
because placement refused a segment of the lab's backlog, which the lab now draws again.

## The rules in detail

Every 2 s, a worker opens a connection to 16 random online nodes. Every second it exchanges its results with the other workers, through
the control leader. It **suspends** itself if:

- it reaches no node;
- it reaches less than half as many nodes as another worker; or
- its jobs succeed less than half as often as another worker's. Only failures from unanswered transfers count, and only
  [if the control leader reaches those nodes](bugs/scale-7-dead-nodes-suspend-healthy-workers.md).

A suspended worker abandons its reads, [still sends its rebuilt pieces](bugs/K6-suspension-discards-rebuilt-pieces.md), fails `/ready` with the cause, and is named in the alert
WorkerSuspended. After 10 s without the problem it returns with an eighth of its capacity, which doubles every
5 s. Each relapse within 5 minutes doubles the 10 s, up to 5 minutes. If no other worker takes work, it returns at once.
