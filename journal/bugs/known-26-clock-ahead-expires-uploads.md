# known-26: a wall clock that was ahead during a restore or an override expired multipart uploads

**Found by** a model that read the code. It was reproduced in the shard's state machine, not on separate processes.

**Cause.** Both advance each shard's time to a wall clock, so that no ticket of the lost history stays valid. The next sweep then deleted every
upload whose timeout lay in the skipped time, with its acknowledged parts. Even with a right clock, a backup of 6 days left an upload one day.

**Fix.** A shard records when its history started: the restore writes that row, and the first sweep of a new recovery epoch does. No upload
expires within `upload.multipart_timeout` of that time. Comparing clocks was not enough, since all hosts may share a wrong time source.

**Cost.** One row and one field of the sweep command, at feature version 3. Abandoned uploads stay for one more timeout after a recovery.

**Test.** `TestTimeThatARecoverySkipsExpiresNoUpload`.
