# leads-4: under a bandwidth limit, segments without a target stopped the repair of healthier ones

**Found by** a model that tested the product. Behind 2,000 segments whose only spare nodes had one owner, 8 of 10 repairable ones got no repair in 80 s.

**Cause.** The checker's count of targets ignored owners and subnets, so it queued impossible repairs. Under a limit a worker waited 10 ms after
each, and any returning node made all of them due again.

**Fix.** In a fleet with shared subnets or owners that cannot complete every segment, the checker counts targets with the placement rules.
A batch without a transfer is followed by no delay. The count is greedy, so where owners span regions it can still differ from a worker's draw.

**Test.** `TestTargetsRespectOwnersAndSubnets` fails without the fix.

**Cost.** In such a fleet, a scan does more work for each segment that needs repair. That was not measured.
