# scale-7: nodes that failed during an urgent repair made healthy workers suspend themselves

**Found by** a model that tested the product. A third region failed for 25 s, and up to four of five equal workers stopped for minutes.

**Cause.** A job that nodes did not answer counted against its worker. Batches are sorted by health, so one worker got mostly unreadable segments.

**Fix.** Each second, a worker has the control leader connect to up to 8 of the nodes that failed its jobs. The jobs count only if the leader reaches most of
them. They do not for 30 s after a confirmed outage, whose calls can still time out, or in the first 3 s, since an outage can end before the probe.

**Rejected by reasoning.** Counting only reads in which most holders fail would keep a worker that a firewall cuts off from two regions. The peers' random probes
miss an outage of a few nodes, which still fails every segment with a health near 29.

**Test.** `TestUnansweredJobsSuspendAWorkerOnlyIfTheLeaderReachesTheirNodes`.

**Cost.** A worker whose own route fails during an outage of nodes is suspended up to 30 s later, unless its probes show the fault.
