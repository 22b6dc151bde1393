# checkpoint-1: the checkpoint in a copy of a running store could hide confirmed pieces

Found by reading, and reproduced on a simulated disk.

**Cause.** A copy reads `store.checkpoint` after the logs, so it can have the index of a log that the copy has only in part. A node that started on the copy continued
that log with other pieces. If the new index file had as many rows, and the node crashed before its next update of the checkpoint, the next start took the
original's rows for that log. The node then lacked the pieces that it had confirmed since the copy.

**A first fix** did not continue the last log while the checkpoint was ahead of it. Release ad2f78fe ignores the checkpoint, so the loss remained if it was the first to run on such a copy.

**Fix.** The cause was that a name and a size do not identify a file. Each copy now also has the modification time of its index file, which the start already got with the size.
An index file that any release has written since has another time. A copy of the store that drops the times has one slow start. The first fix is deleted.
`TestCheckpointThatIsAheadOfTheLogsHidesNoPiece` covers both orders, and failed for the second.
