# s3-4: slow readers took a gateway above its memory limit

A model that tested the product found it. 450 unread listings gave 1,456 MiB at a limit of 512 MiB.

**Cause.** Response documents and the copy buffers of downloads had no budget.

**Fix.** Both have one that is divided between accounts, and the listings in progress are limited. A listing without memory gets
`SlowDown`, a bulk deletion reserves before its effect, and a download uses a smaller buffer. The same case peaks at 169 MiB. The
gateway encodes the documents itself, so a page above 4 MiB works.

**Test.** `TestGateway/UnreadListingsHaveAMemoryLimit`.

**Cost.** A gateway merges one listing at a time for each 32 MiB of `memory_limit`.
