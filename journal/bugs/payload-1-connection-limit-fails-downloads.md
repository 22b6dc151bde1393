# payload-1: downloads failed when every node connection had a call

A model that tested the product found it, with 48 connections for 190 healthy nodes. A gateway without free descriptors answered 503.

**Cause.** The pool refused the call, and the read counted that as the holder's final failure.

**Fix.** A transfer's call waits in order for a free connection, and keeps it from eviction until the call ends. The wait is a local phase, so it is not held
against the node. After `EMFILE`, the pool reuses its descriptors for 10 s. A call that finds none for 30 s fails, because their users may wait for it.

**Failed attempt.** Waiters kept their connections from eviction too. Every connection then belonged to a waiter behind the first, and reads took
50 minutes of virtual time. The test had checked only their results.

**Test.** `TestCallsWaitForAConnectionOrADescriptor`.
