# One background rate that follows customers' latency

**Decision.** The control leader sets one rate for all repair that is not urgent, from the gateways' reports. Each worker spaces the calls of its
batches at its share of that rate, and the batches keep their size.

## Problem

In a wide fleet each node gets one small call from each batch, so no window of a link fills and nothing slows the workers. They saturated the slowest node
machines, and raised the customers' p99 from 156 ms to 8.3 s [at full size](fleet-scale.md#the-full-size-at-835e103), and to 5 s
[on one machine](storm-on-one-machine.md).

## Options

| Question | Chosen | Rejected |
|---|---|---|
| What is limited? | The rate of calls, weighted by their estimated cost for a node | A window of jobs. A fixed small one failed, because small batches need more calls, and one whole batch is already a burst of 0.7 s for a limited process. A window of calls was not built: it collects at the slowest machine, and a node that stalls holds it |
| Which latency? | A gateway's wait for the nodes, in reads and uploads with pieces up to 16 KiB | A request's duration, which a slow customer sets. A call's duration, which a few lying nodes set, whereas a transfer avoids them |
| Where is the baseline? | In each gateway | In the leader, which loses it at a failover, and cannot compare gateways of different zones |
| Where does a repair start? | At a quarter of the customers' own load | A rate per node, since the nodes of the benchmarks differ a hundredfold |
| What bounds the harm of slow customers? | A sixteenth of their load, and a baseline that is measured again at that rate | A fixed minimum, which is either too high for a small fleet or takes days in a large one |
