# known-14: unsigned requests took an account's memory for XML

A model that tested the product found it. Incomplete bodies that only named a key ID made its account's bulk deletions get
`SlowDown`.

**Cause.** A document was charged to the claimed account before its signature was verified.

**Fix.** A signature covers only the declared digest of the body, so it is verified before the first reservation, at 16 KiB. The
complete request is verified again.

**Test.** `TestGateway/*/LargeDocumentNeedsAValidSignature`.

**Cost.** A second signature check for a large document.
