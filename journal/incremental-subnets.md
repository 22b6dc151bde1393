# Subnets without a pass over the fleet

**Decision.** The control group keeps the connected components of the subnets in memory (`subnetGraph`), and a join or an address change rewrites only the
records whose component has a new root. The stored results are identical, so there is no new feature version.
From feature version 4, [subnets no longer merge transitively](bugs/subnets-1-shared-exits-merge-honest-nodes.md).

## The problem

Nodes that share a subnet by their source or serving address, also through other nodes, get one subnet ID. `updateSubnets` rebuilt a union-find structure from every
node and compared every record, in the apply loop, for each join. Joins were therefore quadratic.

| Option | Verdict |
|---|---|
| Skip the pass unless the changed node connects two subnets | Wrong: a node that joins an already merged subnet must get that component's ID. Still quadratic behind a proxy |
| Keep the union-find structure | It cannot split a component, which an address change, a disqualification or an exit does |
| Traverse the changed node's component each time | Quadratic if all nodes connect through one proxy, since they form one component |
| Relabel the side with the higher root at a merge, and traverse a component only after it lost an edge | Chosen. A merge costs the subnets that it changes. Removed edges are collected, so a mass disqualification traverses each component once |

The old pass also corrected records that an entry of feature version 1 or 2 had left outdated, at the first entry of version 3 that ran it. To replay identically, the graph
keeps the aliases that may be outdated until the next update, and all of them after a restart. `TestIncrementalSubnetsEqualTheFullComputation` compares the subnets and
the set of rewritten records with the old computation, across such delays and restarts.

## Measurements

```
nimbara-lab coordinator --segments 300000 --uploads 1000 --downloads 3000 --skip-faults --duration 20s [--churn 5]
```

Three coordinators and 20,000 simulated nodes shared 5 cores of a loaded machine (Intel Xeon, load average near 30 on 32 cores). Each column is one run.

| | ad2f78fe | Incremental | Incremental, `--churn 5` |
|---|---|---|---|
| 20,000 nodes join, s | 409 | 47 | 46 |
| Fleet epochs a second | | 0 | 2.8 |
| p99 of uploads; downloads, ms | | 22; 12 | 54; 32 |
| Coordinators' cores | | 2.8 | 3.0 |

The run of ad2f78fe reached its limit of 7 minutes after the joins, whose time is from its log. `BenchmarkJoins` applies one of 20,000 joins in 24 µs, or 34 µs
behind one proxy, so apply is now about 1% of the 47 s. The rest was not profiled. The target of 20 s, which is for 32 cores, and 50,000 nodes were not run.

`--churn` makes nodes report no free space for one heartbeat. It more than doubled the p99 in this one pair of runs. Each epoch still rebuilt the selector and the
assessor while requests waited; see [fleet epochs](fleet-epochs.md).
