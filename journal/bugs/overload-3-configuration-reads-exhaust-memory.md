# overload-3: one account's configuration reads took a coordinator past 8 GiB

A model that tested the product found it, with 12,000 connections that read 1,000 lifecycle rules.

**Cause.** Only the Metadata service had a gate, its permits expired after 1 s, and nothing counted the responses that waited for a slower gateway.

**Fix.** Every call with a customer's credential passes the gate, and [holds a permit until it ends](../overload.md#permits-last-until-the-work-ends). A large response
then holds its account's share of 256 MiB until gRPC has written it. A gateway admits the reads of properties, and ListBuckets, by their memory.

**Tests.** `TestUnreadResponsesOfOneAccountHaveAMemoryLimit`, `TestOverloadRefusesOnlyNewCustomerOperations`, `TestLongRunningRequestsAreBounded` and
`TestRequestsWithLargeMemoryKeepTheirPermits`. On separate processes the coordinator peaked at 237 MiB.
