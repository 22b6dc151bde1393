# datapath-12: a connection that stalls within a frame header is not closed after 15 s

A model that tested the product found it. A connection that had sent 5 bytes of a header was open after 45 s.

**Cause.** The whole header was read under the idle timeout.

**Fix.** The frame's timeout starts with the first byte of the header, or of its TLS record. A first fix missed an incomplete record that
arrived in one read with the end of the previous frame. The socket therefore follows the record boundaries itself.

**Test.** `TestFrameTimeoutStartsWithTheFirstByte`.

**Cost.** Each TLS record's header is parsed twice, and a node reads the clock within a record; not measured.
