# Wrong wall clocks

**Decision.** Where a date decides, it is that of the majority of the coordinators. Other processes receive it in replies that they need anyway, and
continue it on their monotonic clocks. A process that has no such reading uses its own clock, and never guesses a time at which a credential is valid.

## Problem

Replicated time already decided collection, audits and pay. But a presigned URL dated ten years ahead was valid for ten years, and a node that booted in
1970 rejected the coordinators' certificates, and was offline and unpaid.

## Method

Go compares two results of `time.Now` by the monotonic clock, so timeouts, rate limits and caches ignore the wall clock. It matters only where a time leaves
the process, or meets one from outside. A model searched the production code for those conversions (`Unix*`, `UTC`, `Round`, `Parse`, `Date`, serialized
`time.Time` fields, file times, TLS configurations and certificate fields), and versitygw's request path for `time.Now`, and read the results.

## Audit

| Process | Use of its clock | Effect of a wrong clock | Now |
|---|---|---|---|
| Signer | Date of a version 4 URL | Ahead: valid at once, and until that date | Refused until 15 minutes before its date |
| Signer | End of a version 2 URL | Ahead: valid for longer | Unchanged, see below |
| Gateway | End of a URL, and the 15 minutes of a signed header | Behind: expired ones were accepted. Either way, valid ones got `403` | The majority's time. `503` if versitygw refuses a valid date |
| Gateway, Go client, `cp` | Start of an upload | Behind: a new object's date was up to an hour early. Ahead: it was that of the commit | The request has the time of its sending, and an offset of over 30 s is removed |
| Gateway | Self-test, `Date` header | It leaves the load balancer beyond 15 minutes | Unchanged |
| Gateway | Date conditions | None: it ignores versitygw's result, which drops future dates | |
| Node | Coordinators' certificates | Over a year behind, or past their end: offline. Behind: expired ones were accepted | Bounded by the time in the last heartbeat reply, which it saves |
| Node | Orders, trash, filters, scrub, store counter | None: replicated or monotonic time. No code reads a file's time | |
| Node | Its own certificate; the date of its space figures | None: peers check only the key; display | |
| Coordinator | Certificates of clients and peers | Behind: expired ones were accepted. Far ahead: every new connection with a role failed | The majority's time |
| Coordinator | Time and order of the admin log | Behind: `admin log` omitted the change as too old | The majority's time |
| Coordinator | Dates of objects, accounting months, [shown dates](wall-clock-dates.md) | None: already the majority's | |
| Coordinator | Keys, join tokens, orders, tickets | None: replicated time | Keys and tokens [also end](bugs/rotation-6-key-outlives-its-expiry-date.md) by the majority's time |
| Coordinator | Age of its last quorum read | A jump ahead refuses requests until the next read, which starts within 50 ms | Unchanged: it detects a suspended machine |
| `admin log --since` | Start of the interval | Ahead: changes were omitted | The majority's time |
| Worker, gateway, client, CLI, new node | Coordinators' certificates; any process's own at its start | Outside their validity: no connection, with an error that has both times. Behind: one that has since expired is accepted | Unchanged, see below |
| `cluster init`, bundles, renewal | Validity of new certificates | It is shifted. Over a year ahead or two behind, no process starts with them | Unchanged: they run without a cluster |
| Backup, restore, override | Date of the backup, incarnation, start of replicated time | See [restore](restore.md) and [incarnations](cluster-incarnation.md) | |
| Dashboard, logs | Display | The page's own date is wrong | Unchanged |

## Options

- **Limit version 2 URLs to 7 days.** Such a URL has no signing date, so a wrong clock cannot be told from an intended lifetime. It is boto3's default, and
  every long-lived URL that customers have handed out would stop working. Rejected.
- **Skip the validity of certificates, or move the clock into it.** That accepts every expired certificate. Rejected.
- **Use the authority's creation as the earliest time.** It needs no state, but after two years a client in 1970 would accept the first, expired certificates
  and refuse the current ones. Rejected, so a process without a saved time fails until its clock is set.
- **Use the saved control time.** It lags by every outage, and a restore can move it ahead. Rejected.
- **Bound a starting node's clock from above too.** A node cannot tell a clock that is ahead from a long outage, after which it would accept expired certificates
  although its clock is right. Rejected: only a running node has an upper bound, 30 days past its reading.
- **Always use the coordinators' time.** A delayed reply would then move a right clock. A reading is instead an interval as long as its call, and the local
  time is clamped to it. Chosen.

A node ignores a time at which the certificate of its coordinator is invalid. Otherwise one reply from a cluster with a wrong clock would lock it out for good.
A node that boots in 1970 accepts a certificate that expired while it was off, as it would with a clock that had stopped. A coordinator has the majority's time
only once its peers have answered, and a single coordinator is its own majority.

## Tests

`TestWrongClockOfOneProcessChangesNoAnswer` shifts the clocks of real processes: a node boots in 1970, a gateway is 10 minutes behind, and a coordinator jumps
ten years ahead. `TestSignaturesAreValidByTheClockOfTheCoordinators` and `TestStartingNodeVerifiesCertificatesAtItsSavedTimeOrLater` have the other directions,
and the expired credentials. No test shifts the clock of `admin log`.
