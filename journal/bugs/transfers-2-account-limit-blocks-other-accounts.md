# transfers-2: an upload that waited for its own account's memory blocked other accounts

A model that tested the fix of [s3-11](s3-11-one-upload-takes-all-memory.md) found it. A PUT of 2 MiB waited 19 s with 116 of 128 MiB free.

**Cause.** A request above its account's limit stayed the first waiter, although no other account's release could admit it.

**Fix.** Such a request contends only with its own account.

**Test.** `TestWaiterAtItsAccountLimitContendsOnlyWithItsAccount`.

**Cost.** None known.
