# caps-1: when the nodes of other owners were full, uploads put every piece on one owner

**Found by** a model that tested the second fix of [fleet-4](fleet-4-new-nodes-lower-owner-cap-and-block-uploads.md), which caused it. With 19 of 20 owners full, 5 of 5
acknowledged objects were lost with the last one.

**Cause.** The owner cap rose until the nodes with free space could take an upload. The fix of [placement-1](placement-1-offline-nodes-keep-owner-cap-low.md) did the same in a
vetted fleet.

**Fix.** Full nodes raise the cap only if the others can take 35 pieces without that, and only for the rule on vetted nodes or beside a dominant region.

**Test.** `TestFullNodesDoNotGiveUploadsToTheLastOwner` fails without the fix. [Random fleets](placement-random-fleets.md) check the rule too.

**Cost.** Such a fleet refuses uploads, as in release 7556186.
