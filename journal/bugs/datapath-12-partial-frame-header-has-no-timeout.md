# datapath-12: a connection that stalls within a frame header is not closed after 15 s

A model that tested the product found it. A connection that had sent 5 bytes of a header was open after 45 s.

**Cause.** The whole header was read under the idle timeout.

**Fix.** The frame's timeout starts with the first byte of the header, or of its TLS record. An incomplete record that arrives in
one read with the end of the previous frame still counts as idle, because the TLS library does not expose its buffer.

**Test.** `TestFrameTimeoutStartsWithTheFirstByte`.

**Cost.** One clock read for each read of a node's socket; not measured.
