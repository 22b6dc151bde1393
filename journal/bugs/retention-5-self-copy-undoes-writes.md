# retention-5, customer-6: a copy onto its own key undid a concurrent write

A model that tested the product found them. A copy from the version `null` in a suspended bucket (retention-5), and `nimbara cp KEY KEY`
(customer-6), restored the old content after an acknowledged put or delete.

**Cause.** The gateway took a named version for immutable, but a write replaces `null`, and any version's tags can change. The command had no condition.

**Fix.** Both use `PutOptions.RequireUnchangedSource`, and start again after a change. For a named version, apply compares that row, which needs
feature version 5. A condition on the key's latest version would not suffice: it misses a noncurrent source that is deleted or tagged by its ID.
The command also keeps the object's checksum.

**Test.** `TestCopyOntoItsKeyNeedsTheVersionThatItRead`, `TestGateway/*/CopyOfTheNullVersionUndoesNoWrite`, `TestObjectCommands/CopyOntoItself`.
