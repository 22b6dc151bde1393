# followup-11: after a large drain, a restore did not return deleted objects

**Found by** a model testing the product. It deleted objects, drained 56 of 84 nodes, and restored to before the deletion.

**Cause.** No slot names the pieces of a deleted segment, so exits neither moved nor awaited them.

**Fix.** The control group stores when nothing else delays a node's exit. The exit completes once every earlier backup is older than `gc.trash_retention`. A cluster without such a backup does not wait.
The finder's script expects immediate exits. With that step changed, so that owners remove exactly the exited nodes, all 5 deleted objects return.

| Option | Result |
|---|---|
| A warning for a large drain | Built first. It prevented nothing, and is removed |
| Keep deleted records for the retention, and move and repair them | By reasoning, every slot command, scan and filter would carry a week of deleted data |
| Let a tenth of the nodes exit at once | Unsound: after a growth, the oldest tenth can hold all the trash |
| Let six nodes in each retention exit at once | Sound, but almost every exit of a large fleet waits anyway, and [followup-23's sibling](followup-23-restore-disqualifies-exited-node.md) stays |

**Cost.** With a continuous backup, each exit and the release of its held pay take 7 more days, in which the node earns nothing.

**What remains.** Trash is neither audited nor repaired, so a segment at the repair threshold is lost if 24 of its nodes fail or delete it within the retention.
Only the second option covers that, and it was not built. A cluster's first backup delays exits only once it is complete.

**Tests.** `TestNodeExitsOnlyAfterEachEarlierBackupHasExpired`, and `TestDeletedSegmentIsRepairedWithinTheTrashRetention` as an expected failure.
