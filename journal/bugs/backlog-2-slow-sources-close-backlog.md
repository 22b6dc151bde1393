# backlog-2: urgent repairs with slow sources closed the worker's backlog to a lower health

**Found by** a model that tested the product. 1,000 segments at a health of 38 had only holders with a send limit of 2 Mbit/s. Three segments with fast holders
then fell to 33. They were not repaired in 60 s, and were lost with six more holders.

**Cause.** A worker leases up to 8 GiB of transfers before it has measured a rate. That allowance decays to 256 MiB, so the backlog was full until most of them had
ended. A full backlog also stopped the lease loop for urgent work, whatever the health in the queue.

**Fix.** With a full backlog, that loop still leases segments that would be among the worker's three groups of the lowest health. In two runs of the finder's
script, the three segments then had a health of 56 or 59 at the first check. There was no failed attempt.

**Cost.** A full worker asks for work twice a second.

**Test.** `TestRepairsWithSlowSourcesDoNotCloseTheBacklogToALowerHealth` fails without the fix. `TestFullBacklogOfHigherHealthDoesNotBlockUrgentRepair` covers slow targets.
