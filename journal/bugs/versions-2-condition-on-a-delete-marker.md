# versions-2: a conditional delete of a deleted key gave NoSuchKey

DeleteObject with `If-Match: *` answered 404 if the latest version was a delete marker. Amazon answers 412.

**Cause.** Apply reported every key without a current version as not found.

**Fix.** Only a key without any version is.

**Test.** `TestDeleteMarkerFailsTheConditionOfADeletion`.
