# reports-52: a sync missed a change during a multipart upload

A model that tested the product found it. The object's date followed the change, so no later sync uploaded it.

**Cause.** The date was that of the completion.

**Fix.** From feature version 3 it is that of the initiation. That alone would break date conditions: a cache that holds a version
from during the upload would get 304 for the new one. So the row also has the time of the commit, and before that time only the
object's own date counts as unmodified.

**Test.** `TestGateway/*/MultipartObjectHasInitiationDate`.

**Cost.** 10 bytes for each multipart object, and the open case of [parsing-1](parsing-1-start-date-hides-overwrite.md), which also
bounds the date by that of the replaced version.
