# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. It starts with the current
decision, and links to any entry that supersedes it. The rest is history, so its figures, defaults and the names of its packages and tests are those of its
time. [The manual](../README.md#documentation) describes today's product.

[bugs/](bugs) has one file for each bug that models found by testing the product: its cause, the fix, failed attempts and the cost.

Entries name releases by their commits, which [the changelog](../CHANGELOG.md#releases) maps to version numbers.
Older entries say *witness* for a reporter, *excused* for exempt, *probation* for hold-down, *debt* for a pending challenge, *silence* for a timeout and *brake* for the circuit breaker.

| Topic | Entry | Question |
|---|---|---|
| Durability | [Regional readiness](regional-readiness.md) | How does a segment survive two regions, and become safe within hours? |
| | [Placement](placement.md) | How are nodes selected? |
| | [Survival model](survival-model.md) | Why one function and one planner, and what did they replace? |
| | [Repair defaults](repair-defaults.md) | Why these thresholds and grace periods? |
| | [Repair space](repair-space.md) | How does repair find room in a nearly full fleet? |
| Repair | [Scan or reverse index](scan-versus-reverse-index.md) | How are injured segments found? |
| | [Repair progress](repair-progress.md) | What counts as healthy, and what must not use up the bandwidth? |
| | [Bandwidth cap](bandwidth-cap.md) | How do many workers keep one limit? |
| | [Repair worker](repair-worker.md) | How does a worker repair large segments over slow links? |
| | [The tail of a storm](repair-tail.md) | How do unequal workers finish together? |
| | [Rebuild, then deliver](repair-delivery.md) | How does a slow target or source delay no other segment, and why is a segment read once? |
| | [Worker throughput](worker-throughput.md) | What limits one worker, on large segments and in a wide fleet? |
| | [Urgent repair beside a backlog](urgent-repair.md) | How do a few urgent segments pass a million others? |
| | [A worker's cost](worker-cost.md) | What does a small segment cost a worker among 20,000 nodes? |
| | [The background rate](background-rate.md) | How fast may repair run before customers notice? |
| | [Worker fitness](worker-fitness.md) | When does a worker stop taking work? |
| | [Repair batching](repair-batching.md), [repair speed](repair-speed.md) | What makes the repair of small segments cheap? |
| Audits | [Audit scheduling](audit-scheduling.md) | Which pieces are challenged, and when is a node suspended? |
| | [Detection simulation](detection-simulation.md) | How many challenges does a node need? |
| | [Containment](containment.md) | What happens to an unanswered challenge? |
| | [Audit verdicts](audit-verdicts.md) | Whose fault is a timeout? |
| | [Sealed sample](sealed-sample.md) | What decides a suspension or an exit? |
| | [Service score](service-score.md) | How is a node found that serves only audits? |
| | [Faults on both releases](scenario-checks.md) | How does each fault of health, repair order and disks show in a299222, and now? |
| | [Mass failure](mass-failure.md) | What happens to health and pay when most nodes fail? |
| | [Liveness](liveness.md) | When is a node offline? |
| Transfers | [Piece format](piece-format.md) | Which share size and hash? |
| | [Erasure kernel](erasure-kernel.md) | How is the erasure code computed? |
| | [Piece protocol](piece-protocol.md) | Why not gRPC for pieces? |
| | [Transfer scheduler](transfer-scheduler.md) | How do transfers adapt to each node's link? |
| | [Real TCP](real-tcp.md) | What did real links show that emulated ones did not? |
| | [Data path speed](data-path-speed.md) | Where do uploads and downloads spend CPU time? |
| | [Cost of a kilobyte put](small-put-cost.md) | Why did small uploads become slower, and what recovered them? |
| | [Cost of a small call](small-call-cost.md) | What do packets, buffers and stacks cost a client with 17,000 connections? |
| | [Transfer tails](transfer-tails.md) | Why is the slowest request much slower than the median? |
| | [Overload budgets](overload-budgets.md) | How do probes, duplicates and reviews avoid sustaining an overload? |
| | [Undetected loss](undetected-loss.md) | What do requests wait for before dead nodes are offline? |
| | [Shared puts](shared-puts.md) | When do small uploads share nodes and calls? |
| | [Read seeks](read-seeks.md) | How does a large read take one seek a piece? |
| | [Gateway connections](gateway-connections.md) | Which connections does a gateway keep if it cannot keep all? |
| | [Node fairness](node-fairness.md) | How does a node keep one client from taking all its resources? |
| | [Shared lines](shared-lines.md) | How does a node on a slow, shared line avoid a penalty for the load of repair and of its challenges? |
| | [Background pacing](background-pacing.md) | How does repair fill a home link without a queue in its modem? |
| | [Client transfers](client-transfers.md) | How did the client hedge before the scheduler? |
| Storage node | [Piece store](piece-store.md) | How are pieces kept on disk? |
| | [Store identity](store-identity.md) | How does a node recognize a wrong or outdated disk? |
| | [Disk faults](disk-faults.md) | What happens on a full or failing disk? |
| | [Disk model](disk-model.md) | How do the benchmarks emulate a hard disk, and what does one cost? |
| | [Disk priority](disk-priority.md) | How do repair and compaction yield a hard disk? |
| | [Store checkpoint](store-checkpoint.md) | How does a node with 20 TB start without a seek for each log? |
| | [Garbage collection](garbage-collection.md) | How do nodes learn what to delete? |
| Metadata | [Metadata sharding](metadata-sharding.md) | How is metadata laid out, and why are retries safe? |
| | [Metadata replication](metadata-replication.md) | How are the Raft groups stored and run? |
| | [Coordinator cost](coordinator-cost.md) | What does a request cost a coordinator? |
| | [Coordinator scale](coordinator-scale.md) | What breaks at 90 million segments? |
| | [Incremental subnets](incremental-subnets.md) | Why were joins quadratic? |
| | [Fleet epochs](fleet-epochs.md) | How does a change of one node avoid a pass over all? |
| | [Ranking from memory](ranking-from-memory.md) | How is the lowest health found within a second? |
| | [Figures that follow the repair](current-injuries.md) | Why did status lag in a storm, and what did its last segments wait for? |
| | [Background work](background-work.md) | How do collection, backup, restore and audits reach a billion segments? |
| | [Feature versions](feature-versions.md) | How do replicated commands change between releases? |
| | [Minimum version](minimum-version.md) | Which older programs may take part in a cluster? |
| | [Dates](wall-clock-dates.md) | How is replicated time shown as a date? |
| | [Wrong clocks](wrong-clocks.md) | Which answers depend on the wall clock of one process? |
| Coordinator failures | [Failover](failover.md) | How fast is a dead leader replaced? |
| | [Follower reads](follower-reads.md) | Who answers a read while its leader is frozen? |
| | [Load after a failover](failover-load.md) | Why did a kill overload the survivors? |
| | [Stalled call streams](call-stream-stalls.md) | Why did one connection hang for 20 s? |
| | [Fitness to lead](fitness-to-lead.md) | What happens to a slow or partly reachable leader? |
| | [Replica recovery](replica-recovery.md) | When may a restarted replica vote? |
| | [Partial polls](partial-polls.md) | How does a bare majority admit a restarted voter? |
| | [Zones](zones.md) | How does the metadata survive the loss of a data centre? |
| | [Automatic replacement](automatic-replacement.md) | When do others take over a coordinator's replicas? |
| | [Storage faults](coordinator-storage-faults.md) | What happens on a full or corrupt disk? |
| | [Restore](restore.md) | How is a backup reconciled with the nodes? |
| | [Continuous backup](continuous-backup.md) | How is a consistent cut of 129 groups taken every 2 s, without a pause? |
| | [Cluster incarnation](cluster-incarnation.md) | What stops the coordinators from before a restore? |
| | [Declared restore](declared-restore.md) | What keeps a trial restore from affecting the live cluster? |
| | [Two histories](two-histories.md) | What keeps old and restored coordinators from both accepting writes? |
| | [Access lock](access-lock.md) | What keeps a restore from reviving a revoked credential? |
| Gateway | [S3 gateway](s3-gateway.md) | What does versitygw provide, and what did it get wrong? |
| | [Abandoned writes](abandoned-writes.md) | What keeps a delayed write from undoing a later one? |
| | [Copy errors](copy-errors.md) | How does a slow copy report its failure? |
| | [Retained versions](retained-versions.md) | How does a download finish after an overwrite? |
| | [Versioning](versioning.md) | How are versions stored and ordered, and when is a bucket versioned? |
| | [Object lock](object-lock.md) | What keeps a credential, a rule or a clock from removing a version? |
| | [Scoped keys](scoped-keys.md) | How can a key write without being able to destroy? |
| | [Customers' keys](customer-keys.md) | How do customers create keys, and what does a revocation reach? |
| | [Access log](access-log.md) | How is one request explained, and what does that cost? |
| | [Lifecycle rules](lifecycle.md) | How are millions of expiries found and paced? |
| | [Fairness](gateway-fairness.md) | How do accounts share a gateway? |
| | [Readiness](gateway-readiness.md) | When does a gateway leave the load balancer? |
| | [Listing index](listing-index.md) | How does a listing avoid a call and a seek for each shard? |
| | [Overload](overload.md) | When is a request refused? |
| Operations | [Operations](operations.md) | How are the dashboard and the metrics built? |
| | [Operator safety](operator-safety.md) | Which commands need confirmation? |
| | [Owner events](owner-events.md) | How do owners learn about their nodes? |
| | [Accounting](accounting.md) | How is pay recorded exactly once? |
| | [Paying for service](paying-for-service.md) | Which bytes are paid and charged? |
| | [Deferred pay](deferred-pay.md) | What does a timeout cost a node? |
| Security | [Input limits](input-limits.md) | How is untrusted input bounded? |
| | [Stolen host](stolen-host.md) | How are credentials revoked? |
| | [Rotation of the secrets](secrets-rotation.md) | How are the master key and the authority replaced online? |
| Verification | [Fault testing](fault-testing.md) | How are faults injected, and can the checks fail? |
| | [Regression tests](regression-tests.md) | Does each test of a loss still fail without its fix? |
| | [History check](history-check.md) | Do the promises hold under faults with production's defaults? |
| | [Power loss](power-loss.md) | Does acknowledged data survive a real power cut? |
| | [Fleet scale](fleet-scale.md) | What breaks at 20,000 nodes? |
| | [Coordinators at their limits](limits-at-fleet-size.md) | What keeps working in a reconnection or an overload of that fleet? |
| | [Where the time goes](fleet-time.md) | What limits the repair of the full fleet? |
| | [The storm on one machine](storm-on-one-machine.md) | What causes the collapse of the full fleet under repair? |
| | [Review of the guarantees](promise-review.md), [design review](design-review.md) | What did the reviews find? |
| | [Baseline](baseline.md), [speed comparison](speed-comparison.md) | What did each release gain? |
| | [Breadth](breadth.md) | Where do S3, the Go client and the CLI differ in speed? |
| | [Cost of the fixes](cost-of-fixes.md), [intermittent tests](intermittent-tests.md) | What did the fixes after 7556186 cost, and why did tests fail at random? |
