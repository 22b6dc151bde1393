# reports-53: with `domain` set, writes went to another bucket

A model that tested the product found it. A bucket or host that contained the domain, or a domain in another spelling, made a PUT
overwrite an object elsewhere.

**Cause.** The host was cut at the first occurrence of the domain, and the domain was not validated.

**Fix.** The domain is a suffix of the host without its port and final dot; see [s3-1](s3-1-presigned-url-other-bucket.md). The
configuration normalizes case, port and final dot, and refuses anything but a host name.

**Test.** `TestGateway/*/DomainIsASuffixOfTheHost`, `TestGatewayDomainIsNormalizedOrRefused`.

**Cost.** A gateway with a domain such as `*.example.com` does not start.
