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
| What is limited? | The rate of calls, weighted by their estimated cost for a node | A window of jobs. A fixed small one failed, because small batches need more calls, and by calculation one whole batch is a burst of 0.7 s for a limited process. A window of calls was not built: it collects at the slowest machine, and a node that stalls holds it |
| Which latency? | Downloads and uploads of up to 512 KiB, with their calls to the coordinators, and without the customer's own link | The wait for the nodes alone, in 549b0cfd, which [failed](#wrong-guesses). An S3 request's duration, which a slow customer sets. A call's duration, which a few lying nodes set |
| Where is the baseline? | In each gateway | In the leader, which loses it at a failover, and cannot compare gateways of different zones |
| Where does a repair start? | At a quarter of the customers' own load, and at up to all of it if their baseline is far below the slow latency | A rate per node, since the nodes of the benchmarks differ a hundredfold. Always a quarter, which held a local storm of 7 s back for its first 1.7 s |
| What bounds the harm of slow customers? | A fourteenth of their load, at least a quarter of a core, and a baseline that is measured again at that rate | Only a fixed minimum, which is either too high for a small fleet or takes days in a large one |
| Where does a call wait? | Before its dial and its permit. A piece waits in the delivery's queue | Beside the bandwidth limit, where it holds a permit and memory that urgent repair needs |

## The control

Gateways and workers report four times a second. The unit is the nodes' estimated cores: 150 µs for a get call, 450 µs for a put call, 7 µs for each piece of a get, 22 µs for one of a put, and 1 ns a byte.

A gateway's baseline is the median p99 of nine periods of at least 2 s, for each direction, or the lower of the last two if that is higher. It cannot rise while repair exceeds 1.2 times its minimum.
A transfer is *slow* beyond 1.75 times the baseline and 150 ms, and *delayed* a third of the way there.

- The rate is steady at 1% of slow transfers. It rises by 2% an interval without any, and falls by as much for each further percent.
- Each percent also lowers it by 10% for one interval. That drains the queues, and keeps the rate that had been found.
- It rises by up to 38% an interval at the start, and back to the middle of its last fall. That ends gradually at 4% of delayed transfers. It stays within 1.25 to 1.8 times the load.
- Workers get equal shares, and those that use theirs also divide what the others leave.
- One gateway counts with at most 10% of slow transfers, so an overloaded one among 80 changes nothing.
- A new leader adopts the sum of the rates that the workers report. A worker that gets no answer for 5 s has no limit.

`rate_test.go` has a fluid model with 80 gateways and 32 workers. Without the second rule, it used 89 to 97% of the capacity, with queues of 1.0 to 2.0 s
of repair work in the steady state. With it, it uses all, with queues of 0.55 s.

## Latency that repair does not cause

The first controller held the rate wherever 1% of the transfers were slow, whatever the reason ([rate-1](bugs/rate-1-steady-slow-transfers-hold-repair.md)). A p99 is no baseline for
that case: it flips between the fast and the slow requests. The leader now subtracts the *ambient* fractions of slow and delayed transfers, which are those without repair.

- It averages them while repair is at its minimum or idle, in windows of 1 s and 1,000 transfers, or of 4 s. A window under load can only lower them.
  For delayed transfers, the last such window counts alone. A mean over 10 s, with a limit of 20%, held the rate near its start after the loss of a zone, which lengthens every quorum.
- Only an experiment shows a cause. After an excess of 40 windows of 1%, a *measurement* lowers the rate to its minimum for one window, and then restores it. At the start of a repair,
  3 windows suffice, unless one has shown no excess.
- If the excess remains, a second window confirms it. Above 2% the measurement continues for up to 20 s, in which the gateways adopt a new baseline.

`rate_meter_test.go` has one gateway's meter and the controller in virtual time. The table has the load over the nodes' capacity in the first minute, and in the next four.

| Requests a second | Slow | Since | Before | After |
|---|---|---|---|---|
| 4,000 | None | | 0.98, 1.00 | 0.98, 1.00 |
| 4,000 | 1% | Before the repair | 0.32, 0.91 | 0.98, 1.00 |
| 4,000 | 1.2% | Its start | 0.15, 0.08 | 0.88, 1.00 |
| 10 | All | Its start | 0.01, 0.01 | 0.53, 0.98 |
| 20 | None | | 0.94, 1.00 | 0.87, 0.98 |

Of 216 combinations, 9 stayed below 0.6 after the first minute, and now none. From 100 requests a second, the mean queue at the nodes is unchanged (0.28 and 0.29 s). With 20 it rose
from 0.56 to 0.99 s, mostly in the cases with many slow requests, and that cause was not found.

| Attempt | What happened |
|---|---|
| A measurement after 40 s of excess, at any traffic | At 100 requests a second one takes 5 s, so repair lost 16%. The interval now counts windows |
| Adopt the first window of a measurement | Where the minimum is 70% of the capacity, repair's own queue had not drained. It became ambient, and the longest queue was 1.2 s instead of under 1 |
| Let the baseline adopt a rise after two periods instead of five | A slow transfer ends a period, so that took 2.3 s. Any short disturbance before a repair would have raised its limit. Kept only [later](#short-repairs), once a loaded period could undo it |
| Halve the rate instead of using the minimum | Not built. After a fall of the capacity, half still overloads the nodes, and each measurement would adopt more of repair's latency |

## Short repairs

Those rules were tuned for minutes. Three short repairs still lost much of their time: one after the loss of a zone, one on an overloaded host, and one on the full fleet. I expected one flaw, a controller
that does not check whether yielding helps. A trace of the zone's loss showed that the check itself cost most: 2 s of slow transfers, at the time of the replicas' replacement, started a measurement 3 s after they had ended,
and it held repair at its minimum for the last 5 of 15 s.

| Change | Case in which it gains most | Share of the capacity used in the first 10 s, before; with only this change |
|---|---|---|
| A gateway adopts a rise after two periods. Any later period of 250 ms that is lower undoes that, also under load | 200 ms more for every request, from 6 s before the repair | 0.30; 0.82 |
| A load above that of the last decrease, without delay, resumes fast growth | 5% of slow requests for 1.5 s, in the repair's second second | 0.22; 0.37 to 0.42, at factors of 1.2 to 1.0 |
| A measurement's first window ends once the tested excess would have caused 10 slow transfers | The capacity is twice the initial rate | 0.63; 0.80 |
| A measurement starts only while there is an excess | No disturbance | 0.65; 0.68 |
| It also needs two windows with an excess | The capacity is twice the initial rate | 0.63; 0.85 with the other four |

The figures are means of 40 seeds, for one gateway's meter and the controller in virtual time, with 300 requests a second. Together the changes raise the p99 of a repair without disturbances from 295 to 303 ms,
and that after a fall of the capacity from 447 to 487 ms. An adopted rise also raises the limit by 1.75 times its amount, as it did before after 10 s.

| Attempt | What happened |
|---|---|
| Undo an adopted rise only with periods of 2 s | After a disturbance that ends as the repair starts, the rate overshot before the first period had ended. The p99 rose from 554 to 1,095 ms. With 250 ms it is 513 |
| Shift the baseline by the rise of the p75 | No better than the p99, and blind to a rise that affects few requests |
| End fast growth only at an excess beyond the sampling noise | No gain from 300 requests a second, and at 20 the p99 rose by up to a quarter |
| Limit the weight of each window toward a measurement | A steady 2 to 3% of slow requests then held repair at half of the capacity, because measurements were too rare |

Real processes ran alternately on 4 cores of a machine with a load average over 100, so only the first row's times differ beyond the noise.

| Storm of 29 KiB segments | Safe, s: before; after | p99 during the repair, ms |
|---|---|---|
| 5,000 segments, 140 nodes with `--node-utilization 0.5`, 100 requests a second | 14.0, 11.9, 12.7; 9.8, 8.7, 10.1 | 553, 328, 376; 247, 419, 478 |
| 10,000 segments, 100 nodes, zone 0 lost, 200 requests a second | 8.5, 10.7, 7.0; 7.8, 9.6, 5.3 | 521, 495, 436; 398, 485, 366 |

**The fall on the full fleet was repair's own.** It followed the kill of a coordinator, but also the point at which most batches began to commit: 53,000 segments a second instead of 27,000. The median coordinator went from 70 to 81% busy, and
to 60% when the commits ended, still without the killed one. Delayed transfers then fell from 10 to 0.2% within 2 s. A controller should yield to that, so it still does.

In the next run of the full fleet, calls waited for the rate in 38% of the workers' samples, although almost no transfer was delayed: a batch's calls come in bursts, and the rate stays within 1.8 times
the load. That cost no visible throughput. The third of the workers that waited most were 6% idle, and the third that waited least 8%. So the bound was kept.

A rise that starts during a repair, and leaves about 1% of the transfers slow, still held the model at a third of the capacity for the 30 s that it ran.

## Saturated nodes with short queues

With each node limited to about 0.012 cores, repair raised the p50 of reads from 6 to 91 ms. Almost no transfer reached 150 ms, so the rate stayed at the nodes' capacity. A transfer is now also *late* beyond
3 times the baseline's p75, and 30 ms more than it. Late transfers beyond a quarter count as a fifth of a slow one each. The full fleet's slow transfers reach their limit long before that.

The table has storms of 29 KiB segments with 140 nodes on 4 cores of a loaded machine. The rule trades repair time for the median, and its effect on the p99 is within the noise.

| `--node-cores`; requests a second | Read p50 over its baseline, before; after | Read p99 | Time to safe, s |
|---|---|---|---|
| 0.012; 20, one run each | 16; 6.3 | 4.7; 2.4 | 14; 22 |
| 0.025; 100, three pairs | 4.0, 2.5, 3.6; 2.6, 1.8, 2.5 | 6.9, 4.0, 2.3; 10, 1.2, 3.1 | 8.2, 7.1, 5.3; 13.9, 7.1, 6.6 |

In the first row, much of the gain came from a measurement, which takes 5 to 9 s at that traffic. The limit stops a process for 100 ms or more after any burst of 2 ms, so no order of work within the node could help.

## Results on one machine

The command of [the collapse](storm-on-one-machine.md#the-runs): shared processes on 5 cores of a machine whose load average was 40 to 100. Each row is one run, and other changes
to the nodes and gateways landed between the rows, so only large differences mean anything. No run contained an honest node, changed a leader or failed a request.

| Programs | p99 before; in the worst 10 s | None below 41; safe |
|---|---|---|
| ad2f78fe, from that entry. It contained 543 nodes | 41 ms; 21 s | 49 s; 70 s |
| ad2f78fe without probe dials, from that entry | 30 ms; 5.4 s | 24 s; 26 s |
| 549b0cfd: the first rate, and the budget of probes | 85; 710 ms | 10 s; 31 s |
| With the delayed transfers, the bound on the unused rate and larger groups | 54; 428 ms | 9 s; 27 s |
| ce629e87: whole requests as the signal, and no small batches or flushes | 34; 272 ms | 8 s; 53 s |
| ad8142e3: fewer substitutes of shared calls | 28; 283 ms | 8 s; 34 s |
| 6a1861f1: fewer commits | 28; 289 ms | 7 s; 23 s |
| b0584320: heavier writes, at a load average of 120 | 61; 460 ms | 8 s; 38 s |
| d4105c20: a higher minimum | 34; 278 ms | 8 s; 30 s |

The nodes of the outage go offline over 6 s, so no segment can be known to be urgent much earlier than in these runs.

## Results on separate machines

A tenth of the full fleet: 2,300 nodes on 100 machines of one core, 5 coordinators, 9 gateways with 1,800 requests a second in all, and 4 workers. About 115,000 segments
were injured, and the control leader was killed. Each row is one run, and the last also has the gateways' shared uploads.

| Programs | p99 before; in the worst 10 s | Safe |
|---|---|---|
| ad2f78fe | 135; 1,139 ms | 21.6 s |
| 7fa22930: the first rate | 125; 690 ms | 18.0 s |
| ceedefb5: whole requests as the signal, and full calls | 89; 289 ms | 20.6 s |

Most of the last p99 came from the start, for the reasons in the rows on the fastest worker and on the cost of a piece below. Their changes have not run on separate machines.

## Wrong guesses

| Guess | What happened | Change |
|---|---|---|
| The wait for the nodes shows what customers see | On 100 node machines, 7fa22930 had a p99 of 690 ms, against 1,139 ms for ad2f78fe, and the nodes were as busy. That run did not log the rate, so this cause and the next are from reading the code. The measurement ended at an upload's quorum, which is its median node, and omitted the coordinators, whose machines were up to 94% busy | The client measures the whole operation |
| Promoting a group for one urgent segment is rare | Nodes go offline one by one, so 52 urgent segments of 115,000 can promote most batches of the first 6 s | A second session repeats only their reads. In a test, 39,316 pieces were read in the next second before, and under 5,000 now |
| A rate that is used by one worker may grow | It reached 9 cores at a load of 2, and needed 5 s to return | It stays near its used part |
| Batches are large in a storm | The first 40 had 1 to 273 segments, at up to 14 read calls each. Under the rate, 13 s repaired 1,000 segments | While there are customers, the scheduler grants one small batch a second |
| Flushing every second is rare enough | Paced reads take 5 s, and the first jobs end after 3. One worker's put calls had 13 pieces, and were 38% of its load | A group waits for its paced reads, and later reads go first. Put calls have about 45 pieces with the retries |
| Hedges are cheap within 5% of the bytes | The substitutes of a call with 16 pieces are 16 calls. They added about 50% to the read calls | A shared background call gets 1 s. They add about 10% |
| A commit can wait for paced writes | The record of a segment could become urgent meanwhile, although the worker had stored enough | A loss of health or a change of the fleet makes the commit due |
| The fastest worker stands for all | While the queue filled, some workers had no work. The rate reached 21 cores at a load of 4 to 9, and then all used it | The bound is the sum of the loads |
| A piece costs the same in both directions | Reads alone delayed 0.5% of the requests at 8.7 cores. With the first writes, 7.7 cores delayed 90%, and 5 were sustainable | A written piece weighs three times as much. The start and the minimum rose from a sixth and a tenth, which keeps them in segments a second |
| A seventh of the customers' load is harmless | With 20,120 nodes and half of the full load, the rate sat at that minimum for 8 s while the p99 of reads reached 1.07 s. The nodes were as idle as before the loss. But the last phase of a repair only writes, so that rate finished 20,000 segments a second, and commits on two of five coordinators went from 60 ms to 1 to 3 s | A fourteenth. A cost for each commit would do the same, but would also slow the start and small clusters |
| A faster start shortens the storm with small segments | Starting at up to 3 times the customers' load instead of once gave 15,410, 12,790 and 12,630 segments a second, against 9,040, 13,470 and 14,560, on 32 cores | Reverted. The commit is "Start repair faster where the customers' latency has much headroom" |
| A slow fraction is meaningful at any traffic | A model that tested the product found that 5 slow requests a second held a simulated fleet at 0.3% of its capacity for minutes. One sample made an interval slow, and a new baseline needed 250 | A fraction is of at least 25 transfers, a slow one ends its period, and the baseline is measured for 12 s |
| Any minimum above 0 suffices for a small cluster | `faults --partial` reached 0.89 of its bandwidth limit on a loaded machine. That repair is a load of 0.05 to 0.25 cores, and the minimum was near 0.1 | At least 0.25. One repetition reached 0.95 to 0.96 |

## Batches

A batch of 64 MiB needs 77 MB of memory, and groups were limited to the batch's bytes, so each batch was read as two. A batch is now one group, and has 20 KiB for each node
of the fleet instead of 8. Its reads prefer a node that already has a call. With 3,000 nodes, a read call has 16 pieces. None of the three changes was timed by itself.

In one run with 8,000 nodes in shared processes, a batch read from 4,900 of the 6,800 remaining nodes. The queue of 11,153 segments filled too slowly for batches of 2,750, so most had 1,100 to 2,100.
A segment needed 3.4 read calls and 0.6 put calls. Full batches would need 1.8 read calls at any size of the fleet. 20,000 nodes did not start on the five cores.

A segment is committed 1.15 times on average. A worker with leases on many shards renews each every 600 ms instead of 200, because renewals were about 8% of its CPU time
with 128 shards. A new shard leader leases nothing for 400 ms, in which the workers restore their leases. Before, the scheduler sent them to it with the previous leader's report.

## Limits

- The baseline's median only rises during a long repair, up to the day's highest latency. It falls again once repair pauses.
- Customers with only large objects set the start and the minimum, but never lower the rate. The nodes' pacing protects their links.
- One customer can keep making more transfers slow, and only the minimum is then guaranteed. Waits for its rate limit [do not count](bugs/K52-rate-limit-slows-repair.md).
- The estimate counts 80 calls for each upload, also when uploads share them.

## Large segments without customers

`storm --nodes 1008 --segments 300 --size 32MiB --links internet --uploads 0 --downloads 0`, alternately on 32 cores. These figures include the survival model, the
nodes' pacing and the larger read calls. The first run of ad2f78fe had an overloaded host (507 MB/s), and is omitted.

| | ad2f78fe | de518ff1 |
|---|---|---|
| Useful MB/s | 1,959, 1,811 | 1,871, 1,993, 1,905 |
| Worker's CPU-seconds per GB | 3.2, 3.3 | 3.2, 3.1, 3.2 |
| Share of the slowest sixth of the nodes | 0.87, 0.81 | **0.78, 0.77, 0.69** |

The larger read calls did not lower the CPU time here. The slow nodes' share is below its target of 0.8 in all three runs, and the cause is not isolated. The candidates
are the pacing of their links, and the single call that an unmeasured target gets while the memory of writes is short.

## Small segments with customers

`storm --nodes 400 --segments 100000 --size 29KiB --calm 5s --dir /dev/shm`, alternately on 32 cores. The host was busiest during the first pair of runs, and quietest during the last.

| | ad2f78fe | 3d299574 |
|---|---|---|
| Segments a second | 9,795, 13,811, 15,550 | 13,459, 13,751, 12,793 |
| Customers' p99 in the worst 10 s, ms | 127, 69, 69 | 68, 67, 66 |

The medians differ by 3%, but the quietest pair by 18%. The delivery is still one goroutine, and the rate needs about 2 s to reach what the fleet can take.

## The noise of a real fleet

In [a run of the full fleet](fleet-time.md), 70% of the workers' samples waited for the rate, which moved between 13 and 118 cores. The first guess was that the controller follows noise.
To test it, that run's 1.3 million latencies were replayed through 80 real meters and the controller, from eight offsets. Each was scaled by 1 + 0.35 (load / 55)², which fits the run.

| Rate | Mean time for the run's work, s | Mean p99 of the worst 10 s, ms |
|---|---|---|
| The controller | 21.4 | 413 |
| Constant at 70 cores | 21.2 | 414 |
| Constant at 55 | 26.8 | 363 |
| Constant at 40 | 36.2 | 341 |

So the controller is as good as a constant rate, and no rate would have met 300 ms on those hosts. Only cheaper work moves both figures. The model is faster than the run, because its workers always use their shares.

| Attempt | Result |
|---|---|
| **Keep the initial rate until workers use it** | The detection slowed the coordinators before the first call, and a decrease starts from the used rate, which was 0. The run began at the minimum of 13 cores instead of 46, and needed 4 s to recover. In the model the first load is 49 instead of 15, and the time changes by under a second either way |
| No early measurement while the rate is above its initial value | 1.4 s faster in the model. But with 400 requests a second, of which 1% become slow at the start, the first minute used 0.13 of the capacity. Reverted |
