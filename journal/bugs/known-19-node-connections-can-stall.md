# known-19: a node's connections could stall under a very large MTU

A model inferred it from a benchmark. The stall was seen only on a coordinator; see [stalled call
streams](../call-stream-stalls.md).

**Fix.** A node's listener has the same limit on the segment size, which applies to both ends. I did not reproduce the stall on a
node. A gateway's listener needs no limit: the stall lasts only while the receiver keeps sending, and HTTP/1.1 sends in one
direction at a time.

**Test.** `TestSegmentSizeIsLimitedInBothDirections`, `TestNodeLimitsItsTCPSegmentSize`.

**Cost.** More segments on loopback; not measured.
