# Errors of slow copies

**Decision.** A copy checks its source and destination before any status is sent. The status then waits for the result for 20 s, or 2 s for an
AWS SDK. An error after that has a `LastModified` that is not a date.

## Problem

A copy reads and stores its data again, so it can outlast a client's read timeout. The gateway therefore answered `200` after 1 s, sent spaces,
and ended the body with the result or an `<Error>`, as Amazon does. minio-go decodes that body as a result whatever its root element is, and
returned no error: v7.0.99 in all three copy calls that were run, and v7.4.1 in two. A move would then delete the only copy.

## Options

| Option | What it leaves | Result |
|---|---|---|
| Check the source, bucket, quota and conditions first | A change during the copy, and an outage | Chosen. A refused copy also transfers nothing |
| Send the status after 20 s | Copies that fail later | Chosen. It exceeds the 15 s of a coordinator call. minio-go waits for 60 s, and the AWS SDK for Java 30 s |
| The same delay for every client | The AWS SDK for C++ has a default of 3 s in the sources that were read | Rejected. Requests with `Amz-Sdk-Invocation-Id` get 2 s; those SDKs read late errors |
| Never send an early status | Long copies time out and are repeated | Not built |
| Close the connection, or send malformed XML | The AWS SDKs lose the error code | [Built later](bugs/K21-late-copy-error-looks-complete.md) for the other clients |
| Add an invalid `LastModified` to the error | A client that reads neither the root element nor the date | Chosen. minio-go fails to parse it, and the AWS SDKs ignore it |

A completion changes only metadata and never sends an early status, so it needed no change.

## Measurements

45 nodes and one coordinator as processes, one run each. Each case made CopyObject, `Core.CopyObject` and CopyObjectPart calls with both versions of minio-go.

| Failing copies | Change that covers it | Reported as successful before | After |
|---|---|---|---|
| Missing bucket or failing condition, coordinator paused for 4 s | The checks, or the delay | 3 of 4 | 0, with the true error |
| Bucket deleted, key written or upload aborted while the nodes are paused for 5 s | The delay | 5 of 6 | 0, with the true error |
| Nodes paused until the read fails, after 20.4 s | The invalid date | 5 of 6 | 0; five report `parsing time "the copy failed"` |

The last row shows that no delay suffices. boto3 and the aws CLI reported the true code in every case, before and after. All four clients
received the error of a completion that failed after 4 s.

The checks are two concurrent calls, so they cost one round trip, or two with a condition. The median 1 KiB copy took 9.1 to 9.3 ms before and
12.4 to 17.1 ms after, in three series of 60 each. They were not alternated, and the machine was shared.
