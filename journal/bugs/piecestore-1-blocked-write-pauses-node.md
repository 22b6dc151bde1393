# piecestore-1: a blocked write pauses the whole node

A model that tested the product found it. During an `fsfreeze`, one small upload made the node offline, and stopped its reads and its status page.

**Cause.** [Raw system calls](../small-put-cost.md#raw-calls-within-a-budget) for small writes and syncs kept the node's only scheduler processor. Their budget
predicted a call's duration from earlier ones, which no sudden fault follows.

**Fix.** They are removed. The only raw file call is the read with `RWF_NOWAIT`, which cannot block. `status` waits at most 15 s for its write probe.
That runs in a child process, because a process with a blocked thread cannot exit.

**Test.** `TestNodeServesReadsWhileItsFileSystemBlocksWrites` freezes the file system of a node's process. With the raw calls restored, that node stays offline.
The test sets `GOMAXPROCS=1`, because it passed with them when the node inherited a higher value.

**Cost.** Three alternating runs of `node-machine --duration 5s --clients 30`, on ext4 at a load average near 100. The get is the same code in both rows.

| A node's CPU time, µs | Put | Get |
|---|---|---|
| Raw calls | 158, 228, 223 | 138, 173, 159 |
| Ordinary calls | 250, 289, 260 | 172, 178, 175 |

At 16 puts a second that is about 0.1% of a core for each node with a fast disk. Hard disks never had raw calls.
