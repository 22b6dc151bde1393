# production-3: `node maintenance` approved overlapping outages that made every object unreadable

**Found by** a model that tested the product. Five regions were announced in turn without `--yes`, and 20 of 20 reads failed during the outage.

**Cause.** The hazard check counted nodes with an announced outage as healthy until they stopped.

**Fix.** A change that can lower health is also assessed as if those nodes were offline, before and after it. So is `at-risk` with a selection of nodes.

**Test.** `TestMassActionsNeedConfirmation` fails without the fix. **Cost:** none.
