# S3 gateway on versitygw

**Decision.** The gateway is a backend of versitygw. The coordinators authorize every call with the customer's key, and unsupported
features are refused. [Abandoned writes](abandoned-writes.md), [fairness](gateway-fairness.md) and [readiness](gateway-readiness.md)
have their own entries.

## Problem

versitygw provides SigV4, aws-chunked decoding and XML, but it was written for a file system backend with its own users. The gateway
must never store a damaged body, never ignore a feature, and bound what an unauthenticated peer can make it hold.

## Authorization

Mapping accounts onto versitygw's ACLs would need a bucket lookup per request and a cache that can be stale. Instead every account
has versitygw's admin role, which skips its checks, and each call reaches the coordinators with the customer's own key. The gateway
caches only secrets, which never change, so a revocation does not wait for the cache.

## What the backend had to correct

Found by a test:

- **The last signed chunk was not verified.** The decoder checks a chunk's signature when the next chunk starts, so a body that ended
  right after the last data was accepted with status 200. The decoder's source now never returns `io.EOF`.
- A body cut within its first 8 KiB was logged as an internal error.

Found by reading, and covered by tests:

- An unknown subresource is ignored, so `DELETE /bucket?metadataTable` would route to DeleteBucket, and so would the key `/`.
  Query parameters are now checked against a list per method.
- XML bodies are buffered without a limit, and fasthttp parses `multipart/form-data` bodies, before authentication.
- `Quiet`, `encoding-type`, `If-Range` and encryption headers never reach the backend.
- `If-Unmodified-Since` equal to the modification time failed, and lists of ETags never matched.
- There are no timeouts. The HTTP server is in an unexported field, which the gateway reads by reflection and checks at start.
  The alternative, a proxy in front, would copy every byte again.

Found by reading only: an unread `Transfer-Encoding: chunked` body would be parsed as the next request, so such a connection is closed.

## Results

- aws CLI, boto3, rclone, restic and s3cmd passed over HTTP and HTTPS at the first attempt.
- Of the 437 tests in the suite's groups for supported calls, 335 pass. Of the other 102, 54 need a refused feature or versitygw's
  admin API, 12 expect a POSIX file system, and 36 expect other behavior; the exclusion file gives each reason. The first run passed
  322, mainly because `x-amz-website-redirect-location` was refused instead of stored.
- Amazon S3 computes a CRC64NVME for uploads without a checksum. The gateway does not: it would be one more pass over every byte,
  and current AWS SDKs send a checksum anyway.
- 9 copies and 24 downloads of a 150 MiB object at once all returned the right MD5 in 18 s, with a peak resident size of 935 MiB
  (one run, shared machine at load 90).

## Open

- A client that sends or reads slowly but steadily keeps its share of the Go client's memory budget for as long as it likes.
- A request that waits for memory or for a copy slot does not notice that its client has disconnected.

## Faults in the libraries' HTTP handling

Each has a test that fails on a299222, except where noted. Replacing versitygw and fasthttp would fix them at the root, but also replace
the routing, XML and signature code that its integration suite covers. So each is corrected in front of them.

| Fault | Cause | Fix |
|---|---|---|
| A 600 MiB trailer is buffered; a chunk size of -1 panics | The aws-chunked decoders trust the framing. | A validator in front of them. Own decoders would need the signing key, which versitygw does not expose. |
| A body is parsed as a second request | Only our middleware closed the connection, and a panic or an unknown method skips it. | The outermost handler closes any connection whose body was not read to its end. |
| Presigned `x-amz-` parameters are ignored | They are never turned into headers. So a presigned copy stored an empty object. | Verify the URL before routing, then set the headers. Setting them first fails, because they are not signed as headers. |
| Such metadata is still dropped | versitygw reads metadata from the raw header bytes. By reading, version 2 URLs lost it too. | The backend also reads the parsed headers. |
| With that change, the JavaScript SDK's default presigned PUT gets `BadDigest` | It signs the CRC32 of an empty body. Public reports disagree on whether S3 ignores it. | Ignore exactly that value, and only beside `x-amz-sdk-checksum-algorithm`, which SDK 3.1203.0 omits when its caller gave the checksum. |
| A reader of 16 KiB/s is cut off after 4 MB | The kernel wakes a writer only when a third of its buffer is free, which took over 30 s. | Retry the write eight times per timeout, below TLS, which cannot resume a timed-out write. |
| `100 Continue` fails after 30 s of idling | It was written under the previous response's deadline. | Each write sets its own deadline. |
| A refused upload is first told to continue | fasthttp answers, and prefetches 8 KiB, before the handler. Its hook runs before authentication. | Hide the header from fasthttp, and answer at the first read. That costs such an upload one coordinator call without a quorum round, and a read if it is conditional. |
| Another key or part is used | The copy source is decoded before it is split, and a part number is truncated to 32 bits. | Parse both ourselves. |
| U+0003 is listed as U+FFFD | `encoding/xml` replaces it. | A character reference. A 400 would also be safe, but would fail the whole page for parsers that accept the reference. |

## Admitting copies by size

An account could run 9 copies at a time, however small. A copy now reserves its size, between 64 KiB and 4 MiB, so that 576 small ones can run.

`rclone move --transfers 32` of 2,700 files of 11 kB on average, with rclone, 91 nodes and all other processes on 3 cores of a busy machine:

| Admission | Upload, three alternating runs | Move | Median ratio |
|---|---|---|---|
| By count | 13.7, 10.5, 12.6 s | 25.8, 23.3, 26.3 s | 2.09 |
| By size | 11.4, 10.2, 10.8 s | 23.5, 22.4, 21.0 s | 2.06 |

The target ratio of 1.5 is missed. These cores were saturated, so the limit of 9 cost little, and the ratio is that of the CPU time. For 11,478
files that was 118 s for the upload and 220 s for the move: 53 against 93 s on the nodes, 27 against 56 s in the coordinators, and 19 against 43 s
in the gateway. A move reads 29 pieces, stores 80 and deletes the source. A lower ratio there needs a copy that stores no data.

### The floor of a rename

The access log shows what rclone sends. To upload a file it sends a PUT and a HEAD. To move one it sends two HEADs, a copy and a delete, and a listing for each
directory. With 1,500 files of 11 kB on average in 167 directories, and everything on two cores, in three alternating runs:

| Files | Upload | Move | CPU time of the upload: client, gateway, coordinators, nodes | The same of the move |
|---|---|---|---|---|
| With content | 7.3, 5.9, 6.2 s | 14.0, 12.2, 12.1 s | 2.1, 2.3, 2.9, 4.0 s | 2.9, 5.1, 6.2, 8.2 s |
| Empty | 3.4, 2.3, 3.4 s | 5.7, 6.3, 6.1 s | 1.6, 1.1, 2.2, 0.5 s | 2.7, 2.6, 4.5, 0.8 s |

The requests alone, without any piece, make a move take 6.1 s, which is one whole upload. Storing the pieces again adds the 2.8 s by which an upload exceeds an empty one. So
**a copy that stores data has a floor of 1.43 if its read is free**, and the read costs another 3.3 s. It is dearer than the write, because concurrent small
uploads share their calls to a node, and each download makes its own 29.

| Change | Ratio |
|---|---|
| None | 1.95, 1.65, 2.18 |
| Without the two coordinator calls that find a refusal before the status is sent | 1.66, 2.06, 1.97. The gain is below the noise, so they stay. |
| A copy that shares the source's segments (not built) | About 1.0, by the empty move |

The target of 1.5 therefore needs references between shards, which end the rule that each write is one log entry.

## Deletes conditional on size and time

Amazon has them only for directory buckets, but its SDKs send them to any endpoint, and they were refused. They are two more fields of the conditions that apply
checks. A HEAD in the gateway followed by a delete of that version would have needed the permission to read, and a call for each key of a batch.
`If-None-Match` with an ETag stays refused for writes, as at Amazon, although seven tests of Ceph's suite expect it to work.

## Forms and CORS

versitygw's verifier of forms lacks signature version 2, which boto3 uses by default, and refuses a form an hour after its date. The gateway reads
the form with `mime/multipart`, and uses only versitygw's policies. Fields may follow the file, so its size is known only at its end. The policy is
therefore checked with a lower bound before the upload, and again before the commit. No header of the request counts, since the policy covers none.

A preflight has no credential, so a gateway reads a bucket's CORS rules with its own certificate, and keeps them for 2 s.

## Comparison with v0.4.0

Ceph's suite could not be installed, so two other comparisons looked for regressions. 45 groups of versitygw's integration tests gave the same 511 passes
of 629 with both releases. Most of the others need its admin program, bucket policies or ACLs, send an empty version ID, or expect locks without versions.
A script of 526 calls and checks, modelled on Ceph's tests of forms, tags, copies, versions, lifecycle rules and locks, got equal responses apart from two intended
changes: `MfaDelete`, and the absence of empty checksum elements.
