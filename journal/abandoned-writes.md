# Abandoned writes

**Decision.** Each write gets an *apply deadline*, 5 s ahead in its shard's time. The gateway then checks that its client's socket
is open, and only then commits. Apply rejects a later entry. A renewal keeps the ticket and repeats the check. The leader also
[refuses a write that a later one has overtaken](bugs/K15-abandoned-write-replaces-a-later-one.md).

## The problem

A PUT, DELETE or copy that was sent to a paused gateway ran when the gateway resumed, although its client had closed the connection
and written the key again elsewhere. Only the signature's age bounded the delay. A copy that outlasted its client's read timeout did
the same without any pause: every retry kept running, and the last one won.

## Options

| Option | Result |
|---|---|
| Order writes by their tickets | Wrong. The resumed gateway asks for its ticket last, so it has the newest. |
| Cancel on disconnect | Necessary for copies, but a race: after a pause, the commit can run before the goroutine that notices. |
| Check the socket, then commit | A pause between the two leaves the ticket's 5 to 20 minutes. |
| Short tickets | The ticket's deadline is in the receipts and in the stored result's key. A slow upload needs minutes, and a new ticket could apply a write twice. |
| **A second deadline, then the check** | A pause before the check fails the check, and a pause after it fails the deadline. |
| Also reject if the key changed after the check | It would close the last 5 s, but needs a tombstone per delete and retries on every contended key. Built later without the tombstone, and with bounded retries. |

## Details

- The begin calls return the deadline, so a write that takes under about 4 s makes no further call. A slower one is refused by the
  leader without a log entry, renews and commits: two more round trips. Predicting that by a local clock would save one, and was not worth a clock.
- The rejection is the only one that apply does not store. A stored one would consume the ticket and its uploaded pieces.
- 5 s is the 1 s by which an idle group's time lags, the 3 s that a burst may wait, and 1 s for the commit.
- The check is `poll` with `POLLRDHUP`. Peeking for the end of the stream would see the closing TLS alert as data.
- It runs inside each attempt of the router, so a retry after a failover checks again.
- A bucket's creation has the same deadline in control time. Its deletion needs only the check: it names a bucket ID, and applies only
  while that bucket is empty.
- At feature version 1 only a shard's leader checks the deadline, before it proposes. Older gateways send none.
- A FIN cannot tell a client that has left from one that has only stopped sending. Both count as gone for writes, and neither for reads.

## Slow copies

After 1 s a copy answers 200 and sends a space each second, as S3 does. Writing those bytes to the socket from the handler would have
been shorter, but could overtake a pipelined response in fasthttp's buffer. So the copy runs on its own goroutine, and the response
is a stream that waits for it.

## When the close is late

The 5 s start when the gateway's kernel learns that the client is gone. In a partition, a TCP keep-alive was meant to do that in 20 s.
But TCP sends none while bytes are unacknowledged, and a slow copy always has some. It then had the retransmission limit of 15 minutes.
Reproduced with separate processes: a copy of 600 MiB whose client dropped every packet replaced a PUT that was acknowledged 26 s later.
A write that lasts over 250 ms now sets `TCP_USER_TIMEOUT` to 20 s, and in the same run the PUT stays. Reads do not set it, because it also ends
a connection whose receive window stays full.

| Fault | The write can commit until |
|---|---|
| A paused gateway process | 5 s after the close, or the next write of its key |
| A partition between client and gateway | 25 s after it began |
| A load balancer that hides the close | The request ends. The deployment guide requires one that forwards it |
| A suspended machine, or a request that is itself delayed in the network | The request arrives or the machine resumes. A request that was not yet authenticated also needs a valid signature |

What remains is not a wrong result. A call without a response has no end, so it is concurrent with every later call, and a history in
which it takes effect last is linearizable. It takes effect at most once, and no reader sees the key go back to an earlier value.

Nor can a server prevent it. Compare a run in which the client has left and its FIN is delayed with one in which the client still waits,
and someone else made the other write. The gateway and the shard receive the same bytes in both, and S3 requests name no predecessor.
Three ways to narrow the window were considered, and not built:

| Option | Assessment |
|---|---|
| Order writes by the date in their signature | It has whole seconds, may be wrong by 15 minutes, and is days old in a presigned URL. A slow clock would lose acknowledged writes. |
| Refuse a write if its key changed after the write began | It misses a delay before the gateway. It needs a tombstone per delete, and a long upload would never win against short ones. |
| Await an acknowledgement from the client before each commit | It adds a round trip and an interim response to every write, and only reaches the load balancer. |

A client that needs the order can state it: a write with `If-Match` or `If-None-Match` fails once another has changed the key.
