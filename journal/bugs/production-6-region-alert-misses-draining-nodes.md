# production-6: `RegionOffline` missed a region that failed during its drain

A model that tested the product found it. 16 dead nodes were exported as exiting.

**Cause.** The one-word state of a node hides that it is offline.

**Fix.** `nimbara_nodes` counts such a node as offline. `node show`, `object` and `verify` print both states, and have a JSON
field `offline`.

**Test.** `TestExitingOrSuspendedNodeCountsAsOffline`.

**Cost.** The series for exiting and suspended nodes omit the offline ones.
