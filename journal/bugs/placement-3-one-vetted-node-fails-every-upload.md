# placement-3: one unreachable node failed every upload if the caps admitted exactly 29 vetted pieces

**Found by** a model that tested the second fix of [core-3](core-3-repair-moves-data-to-unvetted-nodes.md).

**Cause.** An upload exceeded the caps only below 29 vetted nodes, so it could need every one of their puts.

**Fix.** It exceeds them below 34.

**Sibling.** The replacements of failed puts ignored both survival rules, so they could go to unvetted nodes or to a dominant region, and the commit was refused. They follow
the rules of the first selection, which `TestReplacementsOfFailedPutsKeepTheSurvivalRules` checks.

**Test.** `TestUploadHasSpareVettedNodesIfTheCapsAdmitExactly29` fails without the fix. **Cost:** up to 5 more pieces of such an upload are excess.
