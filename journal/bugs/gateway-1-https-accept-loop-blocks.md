# gateway-1: one silent connection stopped an HTTPS gateway

A model that tested the product found it. After a peak of 4,097 connections it accepted no other, and stayed ready.

**Cause.** At its limit, fasthttp writes a refusal, and so runs the TLS handshake, on the accepting goroutine.

**Fix.** The gateway has its own accept loop, which never reads or writes. Up to 128 excess connections get a goroutine and 2 s to
receive `SlowDown`, and further ones are closed. Accept errors are retried. A stop interrupts the idle reads, and each connection
closes on its own goroutine. A panic in a copy fails only that request.

**Test.** `TestGateway/ExcessConnectionBlocksNoOther`.

**Cost.** A goroutine for each connection instead of fasthttp's pool; not measured.
