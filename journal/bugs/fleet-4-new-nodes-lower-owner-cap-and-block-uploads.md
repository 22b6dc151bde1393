# fleet-4: admitting nodes in one region lowered the owner cap, and every upload was refused

**Found by** a model that tested the product, with 60 vetted nodes of 5 owners in 3 regions and 40 new nodes in one of them.

**Cause.** The owner cap assumes that nodes without an owner fill their region. Selection spent half of the owners' pieces there, which left 20 for the others.

Stored segments stayed injured for the same reason, since repair moves no healthy piece to free its owner's room.

**Fix.** The owner cap rises until the worst placement suffices, not only the best: for a health of 60 and for an upload.
[caps-1](caps-1-full-nodes-remove-owner-cap.md) limits the effect of full nodes. `placement/census.go` has the bound. Workers select under the shards' rules, which their own failing targets no longer change.

**Failed attempt.** The first fix repeated a refused selection in another order. It left the stored segments injured, and 197 of 30,000 random fleets still refused every
upload, because the rule of [core-2](core-2-small-regions-disable-survival-rule.md) had no placement under their owner cap. None of them does now.

**Tests.** `TestOwnersDoNotReachTheirCapInARegionThatOthersCanFill`, `TestOwnerCapRisesUntilAnUploadSurvivesItsLargestRegion`, `TestRepairSettlesAfterNewNodesLowerTheOwnerCap` and
`TestFailingNodesDoNotChangeTheRulesOfAWorker` fail without the fix. On 100 node processes, 4 of 20 segments stayed injured without it, the lowest at 47. With it, all kept a
health of at least 60.

**Cost.** The owner cap is higher in 2,921 of those fleets, all of which have at most 10 owners. If one owner has all free space outside a dominant region, any owner may hold
40 pieces or more. In one run on a loaded machine, deriving the rules of 20,000 nodes took 9 to 33 ms instead of 5 to 10, depending on their owners.
