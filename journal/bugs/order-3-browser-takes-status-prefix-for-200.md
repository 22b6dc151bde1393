# order-3: Chromium reported 200 for an upload that was never stored

**Found by** a model that tested an attempt to fix [staging-1](staging-1-slow-senders-time-out-after-last-byte.md). A gateway stopped after it had sent `HTTP`.

**Cause.** Without TLS, Chromium accepts truncated headers, and takes a status line without a code for 200.

**Insufficient attempt.** Sending those bytes only to an AWS SDK without `Origin` passed the script, and boto3, the aws CLI and rclone fail on such a response. But the SDKs use many
HTTP libraries, of which the others were not tested, and no prefix is an error for a parser of HTTP/0.9. A TCP proxy can turn a reset into a FIN.

**Fix.** The gateway again sends nothing before the status. A false acknowledgement is worse than a timeout.
