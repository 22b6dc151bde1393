# piecestore-8: a crash during a put makes a node report a failing disk

A model that tested the product found it. After a kill between the writes of a record's header and its data, `status` said that stored pieces were damaged.

**Cause.** Recovery indexed the torn record, and the scrub took it for damage.

**Fix.** A record with a wrong body checksum that neither the inventory nor the ID file covers counts as unparsed bytes. Its piece is still reported, because a power loss
can remove the row of a confirmed one.

**Test.** `TestOnlyConfirmedRecordWithWrongBodyIsDiskFault`.
