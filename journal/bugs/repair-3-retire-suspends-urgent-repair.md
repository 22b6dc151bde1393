# repair-3: `node retire` suspended urgent repair

**Found by** a model that tested the product. Three retirements kept 477 segments unrepaired for 60 s, at a health as low as 33.

**Cause.** Any fall in the number of nodes that are only offline counted as nodes returning, also a retirement, a drain or a suspension.

**Fix.** A node that leaves that count without becoming healthy is removed from the earlier counts too.

**Test.** `TestOfflineNodesThatAreRemovedDoNotCountAsReturning` fails without the fix. **Cost:** none.
