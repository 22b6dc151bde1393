# ledger-7: after the upgrade, `node assign` injured every segment without `--yes`

**Found by** a model that tested the fixes of core-5 and service-1. Health fell from 70 to 31, and `--dry-run` had reported no effect.

**Cause.** An assignment recomputes all subnets, and the confirmation check assumed only regions and owners.

**Fix.** The check of `node assign`, and of `node reinstate` for a disqualified node, computes the subnets with the function that apply uses.

**What remains.** A join, a change of address or a verdict also recomputes them, and has no operator to ask. The lower health is then the true one.

**Test.** `TestAssignmentAndReinstatementAssumeRecomputedSubnets` fails without the fix. **Cost:** none.
