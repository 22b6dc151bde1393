# order-3: Chromium reported 200 for an upload that was never stored

**Found by** a model that tested the fix of [staging-1](staging-1-slow-senders-time-out-after-last-byte.md). A gateway stopped after it had sent `HTTP`.

**Cause.** Without TLS, Chromium accepts truncated headers, and takes a status line without a code for 200.

**Fix.** Only a request from an AWS SDK without `Origin` gets the early bytes. A reset instead of a FIN was rejected, because a TCP proxy can undo it.

**Test.** `TestGateway/SlowUploadKeepsItsClientWaiting`.

**Cost.** Other clients again wait for the whole response.
