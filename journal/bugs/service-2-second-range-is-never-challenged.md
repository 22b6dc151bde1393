# service-2: loaded nodes that refuse the second range of each download stay healthy

A model that tested the fix of [known-3](known-3-busy-nodes-stay-healthy.md) found it. 16 of 35 loaded nodes answered "busy" to large reads
from stripe 16, and kept their health while no large object was readable.

**Cause.** Load excused those reads, and an extended challenge started only at a multiple of 32 stripes.

**Fix.** A witness keeps the largest range that each node has left unserved. After a served extended challenge, it reads that range of the
challenged piece with the same timeout, and reports a failure as the challenge's. It keeps the range until that read is served.

**Test.** `TestExtendedChallengeRepeatsAnUnservedRangeUntilItIsServed`.

**Cost.** An extended challenge can take twice as long, and read 128 KiB more than the challenge budget was charged. An older witness
reads only the drawn range.

**What remains.** An owner who causes unserved reads of another range that is as large can displace the kept one, which
`TestOwnersUnservedReadDoesNotDisplaceACustomersRange` shows as an expected failure. By reading, a piece that is too short for the range does not
test it. A loaded node that serves just within the 65 s passes, which `TestLoadedNodeThatDelaysEveryRangeByAMinuteLosesHealth` shows as an
expected failure.

These alternatives were rejected by reasoning, and not built:

- Keeping the first range, a random one or several. The owner can cause any number of decoys, and before any customer's read.
- Repeating every range. That adds up to a whole piece to each honest node that is overloaded, and a node can recognize a repetition.
- A shorter timeout. An honest link of 1 Mbit/s with 60 readers also takes a minute, and a cheater can serve just within any timeout.
