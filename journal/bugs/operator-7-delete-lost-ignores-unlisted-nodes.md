# operator-7: `delete-lost` deleted objects that an unreconciled node would have made readable

**Found by** a model that tested the product. After a restore it deleted 5 objects, while 5 others in the same state recovered when 18 nodes returned.
It counted only the restored slots. The fix is that of [operator-3](operator-3-delete-lost-deletes-readable-objects.md), and the test is
`TestUnlistedNodeMayHoldAPieceOfAnySegment`. A command that changes unreconciled nodes also needs `--yes`, because its effect is unknown.
