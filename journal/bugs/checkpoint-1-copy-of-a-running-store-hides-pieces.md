# checkpoint-1: the checkpoint in a copy of a running store could hide confirmed pieces

Found by reading, and reproduced on a simulated disk.

**Cause.** A copy reads `store.checkpoint` after the logs, so it can have the index of a log that the copy has only in part. A node that started on the copy continued
that log with other pieces. If the new index file had as many rows, and the node crashed before its next update of the checkpoint, the next start took the
original's rows for that log. The node then lacked the pieces that it had confirmed since the copy.

**Fix.** A start does not continue the last log if the checkpoint has bytes beyond the copies of the indexed logs. The next put starts a log with a new salt.
`TestCheckpointThatIsAheadOfTheLogsHidesNoPiece` fails without the fix.

**Left.** Release ad2f78fe ignores the checkpoint, so it continues the log if it is the first to run on such a copy.
