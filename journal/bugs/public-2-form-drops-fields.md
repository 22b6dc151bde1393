# public-2, public-3, public-4: a form upload dropped fields

A model that tested the product found them. A form stored a file that contradicted its `Content-MD5` (public-2), replaced an object despite
`If-None-Match` or `If-Match` (public-3), and stored `${filename}` literally outside its key, or with a Windows path (public-4).

**Cause.** Only content headers and `x-amz-` fields became headers, and they skipped the checks of a write.

**Fix.** A field with the name of a header is applied or refused like that header of PutObject. Other inputs of a page stay accepted. A `Content-MD5`
header covers the whole body. The file name is expanded in every field, to a bounded size, before the policy is evaluated.

**Test.** `TestGateway/*/FormAppliesOrRefusesEachField`, `TestGateway/*/FormExpandsTheFileName`.
