# retention-1, archive-1: `delete-lost` destroyed a readable null version

Two models that tested the product found it. In a suspended bucket, deleting a lost current version also destroyed the key's noncurrent version `null`.

**Cause.** The command adds a delete marker, so that no older version becomes current. That marker had the ID `null`.

**Fix.** From feature version 5 the marker has a generated ID. Below it, the command refuses such a key.

**Test.** `TestDeletionOfALostVersionKeepsTheNullVersion`.

**Sibling.** A key with `configure` and `delete` could suspend versioning, and then destroy `null` versions. Suspending now needs `delete-versions`
(`TestGateway/*/EachCallNeedsExactlyItsPermissions`).
