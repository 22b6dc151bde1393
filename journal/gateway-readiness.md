# Readiness of a gateway

**Decision.** A gateway runs a self-test every 2 s, and reports it to the control leader. It is not ready while it fails and another gateway
passes. Without the leader it asks the others directly. [Monitoring](../docs/monitoring.md#readiness) has the rules.

## The problem

`/ready` meant that the port was open and that the nodes had been dialed, with any result. A gateway without a route to the nodes kept
its share of the requests and failed them all.

## Options

| Option | Assessment |
|---|---|
| The error rate of requests | Once the load balancer removes the gateway there is no evidence, so it returns and fails again. One customer's lost object also counts. |
| Only the comparison of read results | The same lack of evidence, and it needs the coordinators. It is kept as one input, since it sees faults that begin after a handshake. |
| A self-test alone | A coordinator outage or an expired common certificate would remove every gateway. |
| A self-test, compared at the control leader | It cannot tell "I reach no coordinator" from "there is none". |
| **The same, and the peers' metrics without a leader** | It needs no new port, since the load balancer already has to reach that one. |

Each gateway publishes its failure before it reads the others. So when all fail together, the last one finds no serving peer, and the set is never empty.

## Measurements

Separate processes, 42 nodes, one coordinator and two gateways, with routing rules that cut one gateway. One run, on a loaded machine.

| Event | `/ready` of that gateway |
|---|---|
| No route to any node | 503 after 4 s, and `admin status` names it |
| The routes return | 200 after 9 s |
| No route to the coordinator | 503 after 13 s |
| The coordinator is then killed | 200 after 12 s, like the other gateway's |

A wrong guess: that the dials would catch `cut-gateway-nodes` of `nimbara-lab faults`. That fault drops packets from about 1 ms after a socket
opens, and on loopback enough handshakes finish first. With the service reports broken, the gateway stayed ready throughout. With them, the
alert came after 15 s. A path that loses only large packets would behave alike.

Such a gateway returned only when the leader's record of its failed reads expired, after ten intervals. That memory protects nodes from
blame, so it stays. The gateway now judges its own route checks, which go to random nodes: it returns when three quarters of a round are served,
and leaves again below one half. Customers' reads would be biased, since they avoid failing nodes. With 91 nodes, the default
`service.interval` and a cut of 60 s, `/ready` returned after 23 s instead of 132 s (one run each). The alert still lasts for the ten intervals.
