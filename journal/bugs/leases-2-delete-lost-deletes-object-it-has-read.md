# leases-2: `delete-lost` deleted objects that retired nodes still served

**Found by** a model that tested the fix of [operator-3](operator-3-delete-lost-deletes-readable-objects.md). Twenty nodes had lost only their route to
the coordinators, and were retired by mistake. Every read succeeded, and 10 of 10 objects were deleted.

**Cause.** A retired node that sends no heartbeat counted as absent, whether or not it served.

**Fix.** `delete-lost` and `lost-uploads --abort` first connect to every offline node that has left the cluster. One that answers is not absent.

**Test.** `TestOnlyARetirementDeclaresThatANodeWillNotReturn` fails without the fix.

**Cost.** Each command can take a dial timeout of 5 s for every 1,024 such nodes.
