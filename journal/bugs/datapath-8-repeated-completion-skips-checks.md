# datapath-8: a repeated completion accepted wrong values

A model that tested the product found it. Another size, checksum, part number or condition got 200.

**Cause.** Only the upload ID and the combined ETag identified a repetition.

**Fix.** From feature version 3 the size and the checksums are compared with the stored object, and the row has a digest of the
part numbers and conditions. Any other completion gets `NoSuchUpload`. Conditions cannot be evaluated again, because the first
completion makes them false.

**Test.** `TestGateway/*/RepeatedCompletionMustBeEqual`.

**Cost.** 10 bytes for each multipart object. Older objects have no digest.
