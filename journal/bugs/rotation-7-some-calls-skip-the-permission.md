# rotation-7: some calls succeed without their permission

**Found by** a model that tested the product. ListParts and listings with a limit of 0 need no permission, and setting the `private` ACL needs `read` instead of `write`.

**Cause.** Each checks only the access to the bucket, or reads its target.

**Open.** No fix has been tried. `TestListingThePartsOfAnUploadNeedsAPermission` is expected to fail. The other calls have no test.
