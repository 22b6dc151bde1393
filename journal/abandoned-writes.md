# Abandoned writes

**Decision.** Each write gets an *apply deadline*, 5 s ahead in its shard's time. The gateway then checks that its client's socket
is open, and only then commits. Apply rejects a later entry. A renewal keeps the ticket and repeats the check.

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
| Also reject if the key changed after the check | It would close the last 5 s, but needs a tombstone per delete and retries on every contended key. Not built. |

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

## What remains

The 5 s start when the FIN reaches the gateway's kernel. A load balancer that keeps the backend connection open hides it. So does a
partition or a suspended virtual machine, until a retransmission or a TCP keep-alive, which now gives up after 20 s instead of 150.
