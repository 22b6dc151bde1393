# followup-11: after a large drain, a restore did not return deleted objects

**Found by** a model testing the product. It deleted objects, drained 56 of 84 nodes, and restored to before the deletion.

**Cause.** No slot names the pieces of a deleted segment, so exits neither move nor await them.

**Still open.** A drain now warns once a quarter of the fleet would exit within `gc.trash_retention`. The finder's script still fails. These fixes were rejected by reasoning, and none was built:

| Option | Result |
|---|---|
| Keep deleted records for the retention, and move and repair them | Repair and exits carry a week of deleted data, for a restore that is rare |
| Complete an exit only after the retention | Owners run an unpaid node for a week, and nothing shows that it keeps the trash. Failed nodes still lose theirs |

**Tests.** `TestDrainNamesTheDeletedObjectsThatRecentExitsEndanger`, and `TestWholeFleetExitsOnlyAfterTheTrashRetention` as an expected failure.
