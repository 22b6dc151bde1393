# service-2: loaded nodes that refuse the second range of each download stay healthy

A model that tested the fix of [known-3](known-3-busy-nodes-stay-healthy.md) found it. 16 of 35 loaded nodes answered "busy" to large reads
from stripe 16, and kept their health while no large object was readable.

**Cause.** Load excused those reads, and an extended challenge started only at a multiple of 32 stripes.

**Fix.** A witness keeps the largest range that each node has left unserved. After a served extended challenge, it reads that range of the
challenged piece with the same timeout, and reports a failure as the challenge's. It keeps the range until that read is served.

**Test.** `TestExtendedChallengeRepeatsAnUnservedRangeUntilItIsServed`.

**Cost.** An extended challenge can take twice as long, and read 128 KiB more than the challenge budget was charged. An older witness
reads only the drawn range.

**Second fix.** An owner who caused unserved reads of another range displaced the kept one. A witness now keeps a queue for each node, and each
extended challenge repeats its oldest range. A whole download or a repair requests one of 19 ranges or the last of a piece, and each of those has
its own element. All other ranges share one. So decoys delay the repetition by at most 20 challenges of that witness, which are 5 minutes apart.

On separate processes with intervals of 1 s, 16 of 35 loaded nodes refused the second range while their owner caused one decoy. All were unserving
after 160 s. Without the fix, 6 were still serving after 280 s. Nodes that were busy only for the decoy kept their health.
A challenge still reads at most two ranges. The tests are `TestOwnersUnservedReadsDoNotConcealARangeOfAWholeDownload` and
`TestOverloadedNodeGetsOneRepetitionPerChallengeUntilItsQueueIsEmpty`.

**What remains.** Decoys can still displace the edge of a partial download, which `TestOwnersUnservedReadsDoNotConcealTheEdgeOfAPartialDownload`
shows as an expected failure. A loaded node that serves just within the 65 s passes, which
`TestLoadedNodeThatDelaysEveryRangeByAMinuteLosesHealth` shows as one. By reading, so does a node that recognizes a repetition, or that stalls a
range only after those before it.

**Failed attempts.** An extended challenge read the whole piece, with one of two deadlines. Each ran once on separate processes, where 64 readers
at 8 gateways loaded 35 honest nodes. Of those, 6 had uplinks of 1 Mbit/s, 12 had 2 Mbit/s and 12 had a send limit of 250 kB/s.

| Deadline | Simulated node that delays each range by 64 s | Honest nodes, simulated | Honest nodes, on real links |
|---|---|---|---|
| 65 s, plus the piece at 64 kB/s | Found | 187 verdicts in 195 overloads | 5 of the 6 with 1 Mbit/s were unserving, but paid, after 8 minutes |
| 65 s, plus 65 s for each range | Not found | No verdict | None was unserving in 11 minutes |

The first cannot tell a cheater from a full link. The second finds cheaters later, because early ranges leave their time to a stalled one.
With intervals of 1 s, 16 nodes that refused the range from stripe 96 behind one decoy were unserving after 232 s instead of 170 s.
It also charges the budget up to 18 ranges instead of one. It was not run against many decoys or a node that stalls a range only after those before it.

These alternatives were rejected by reasoning, and not built:

- Keeping only the first range or a random one. The owner can cause any number of decoys, and before any customer's read.
- Repeating every range. That adds up to a whole piece to each honest node that is overloaded, and a node can recognize a repetition.
- A shorter timeout. An honest link of 1 Mbit/s with 60 readers also takes a minute, and a cheater can serve just within any timeout.

## A limit on the exempt time

All of the remaining cheats leave real reads unserved, and rely on load to excuse them. For hours such a node's reports can equal those of an honest node with a full link, which must get no verdict.

**Fix.** The real reads of a loaded node have a cumulative sum of their own, without the exemption. It reaches its limit after 12 hours without a served read, and the verdict ends after an hour without an
unserved one. That verdict takes only health, because the load may be the cluster's. The sum does not rise while over a tenth of the nodes are overloaded, omits congested reporters,
and is in the checkpoint from feature version 5.

**Rejected by calculation.** With a limit of minutes, nearly each of the simulation's honest overloads, which last an hour on average, would end in a verdict. Not counting one account's reads as load
would do that to the holders of a popular object, and an owner can open two accounts.

**Tests.** `TestLoadExemptsUnservedReadsOnlyForHalfADay`, with a failover in each hour, and `TestLastingOverloadOfManyNodesCausesNoVerdict`. It was not run on separate processes.

**Cost.** An honest node that alone leaves half of its reads unserved for 27 hours loses its health, so repair may replace its pieces.

**What remains.** The node stays paid. An owner whose served reads are over 90% of all dilutes the sum, and background reads do not count. Both expected failures above stay, since they ask for minutes.
