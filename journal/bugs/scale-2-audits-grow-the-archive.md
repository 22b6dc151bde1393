# scale-2: audits made an idle archive grow by gigabytes a day

**Found by** a model testing the product. With 20,020 nodes and no request, it grew by 18 GB a day.

**Cause.** The archive had every row that an audit writes: the round twice, and the counters of each node.

**Fix.** `kv.SetWithoutBackup` keeps a write out of the changes. A restore drops all rounds, so none is archived. The counters of a node without a score or a pending challenge are archived at every 64th pass.

**Measured.** At the audit rate of 15,000 nodes, the finder's script gave 107 MB a day instead of 1.4 GB, of which 104 MB are checkpoints. In one minute of such a run, audits wrote 20 MB a day.
A change of a node's record still adds 3.5 kB, because all 128 shards store it.

**Cost.** A restore can lose 63 passes of each node, which delays a vetting by 20 minutes.

**Test.** `TestBackupOmitsRoutinePassesAndKeepsEveryFailure`.
