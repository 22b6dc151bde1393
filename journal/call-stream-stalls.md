# Stalled call streams

**Decision.** A coordinator limits the TCP segment size of its connections to 17 KiB. A gateway replaces a connection whose call
stream has had no reply for 1 s, although it has sent a probe. Calls carry their deadline.

## Problem

In a run of 10 minutes without a fault, 1,471 of 9.6 million operations reached their timeout of 15 s, all on one load generator.
That fits one of its 20 call streams stalling until gRPC's keepalive closed the connection after 20 s. No process logged anything,
and the machine counted no more TCP timeouts than its peer.

## Cause

I read `callstream`, `batchqueue` and gRPC's flow control for a lost wake-up or a deadlock, and found none. So I repeated the run
while sampling the generators' sockets with `ss -tim`. One connection stalled. The coordinator's kernel acknowledged every call
within milliseconds, but sent no data for at least 1.4 s. The generator had nothing unread and nothing out of order. The coordinator
sent no zero-window probe, and had no more timeouts than its peers.

Those machines have an MTU of 60,000 bytes. The segment size was 59,948, and with the default receive buffer of 128 KiB, idle windows
were only 60,416 to 62,464. The affected generator had pruned its receive queues 80 times, which shrinks the window; the other never had.

If the next segment exceeds a window that is not zero, Linux sends part of it when the probe timer expires. My explanation is that
each packet from the peer restarts that timer, and a gateway sends one every few milliseconds. Two plain sockets on loopback, with
the same kernel, show that behavior. The receiver's window was reduced after a bulk transfer, and each run lasted about 4 s.

| Window | Segment size | The receiver also sends | Longest time without data |
|---|---|---|---|
| Default | 65,483 | Every 3 ms | 0.02 s |
| 50,000 | 65,483 | No | 0.21 s |
| 50,000 | 65,483 | Every 3 ms | **3.16, 3.15 and 3.16 s** |
| 50,000 | 17,396 | Every 3 ms | 0.21 and 0.21 s |
| 50,000 | 8,948 | Every 3 ms | 0.21 s |

I did not capture the coordinator's end of the stalled connection, so the cause is inferred from these matching symptoms.
It needs an MTU far above that of Ethernet, but loopback has one. The limit on the segment size came after the runs on separate
machines and was not measured there. The listeners of nodes and gateways do not have it.

## Making any stall cheap

| Option | Judgement (by analysis) |
|---|---|
| A shorter keepalive | gRPC's minimum interval is 10 s, and a ping does not test the stream |
| A timeout per attempt | A call may wait 3 s in the gate, and its retry would take the same connection |
| Close a connection whose topology poll times out | It would cover workers too, but end a backup that fills a slow link |
| **Probe an idle stream with pending calls, and dial again** | Chosen. The probe is a call of an unknown method, so it takes the whole path and needs no protocol change |

The timeout doubles with each stall within a minute, up to 16 s, so a large message passes a slow link. The client counts checks
instead of measuring time, so its own pause is no stall. The timeout also
[follows the round trip time](bugs/refusals-2-long-round-trip-counts-as-stall.md).

The stall above cost no error, and that generator's longest upload took 2.3 s. In a later run I discarded all packets of one busy
connection: no error, and 1.4 s. Workers and Go clients still depend on the keepalive. A gateway's calls outside the stream
[start a probe too](bugs/proxies-2-idle-gateway-keeps-stalled-connection.md). It replaces a
[stalled handshake](bugs/refusals-3-stalled-handshake-is-kept.md) by dialing concurrently.

The server stops reading at 4,096 calls, and then missed the cancellations that would have freed them. The client now stays below
that limit. This was not the cause: the stream had 500 calls a second.
