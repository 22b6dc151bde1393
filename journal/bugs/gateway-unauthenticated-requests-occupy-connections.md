# A client without a key could occupy all connections of a gateway

**Found by** a model that read the code (K26).

**Cause.** A full gateway evicted only connections that waited for headers. One that waited for the body of a document or a form, or for its client to read
a response, could not be evicted and counted toward no account's share.

**Fix.** Every connection without an admitted request can be evicted. The IPv6 addresses of one /48 are one owner. At most 512 evicted connections stay open, for 2 s.

On separate processes, beside 5,000 to 9,000 such bodies from the same address, 0 of 19 listings of keys succeeded before, and all 19 after.

**Cost.** A full gateway can evict a slow sender of a large document, if its account or address has the most such connections.

**Test.** `TestGateway/UnauthenticatedBodiesBlockNoAccount`.
