# S3 gateway on versitygw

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
