# tally-3: a self-copy that set a checksum kept Last-Modified

A model that tested the product found it. Two copies of a key onto itself, 2 s apart, with a checksum algorithm, the metadata directive
`COPY` and one `x-amz-copy-source-if-unmodified-since` both succeeded for 20 of 20 keys.

**Cause.** `updateObject` set the date only if the update replaced the metadata.

**Fix.** From feature version 3, an update of the checksum sets the date too. One of only the tags still keeps it.

**Test.** `TestGateway/http/SelfCopyWithAChecksumChangesTheDate`. The finder's case passes on separate processes.

**Cost.** A new effect of a replicated command. `Update` with a `Checksum` now changes the modification time.
