# public-6: after the access log is removed, its lines are lost

**Found by** a model that tested the product. No new file appeared, and the metric of dropped lines stayed 0.

**Cause.** The gateway opens the path again only at a rotation.

**Fix.** Before each batch, the gateway compares the path's file and its size with those of its last write, and opens it again for appending if they differ.
That also covers a rename, and a truncation, which left zeros. A pipe or a device is only appended to.

**Test.** `TestRemovedAccessLogIsCreatedAgain`, `TestLogFileFollowsChangesOfItsPath`, `TestLogPipeIsNotRotated`.

**Cost.** Two `stat` calls for each batch, of which there are at most 50 a second.
