# sampling-7: resuming audits during a mass failure suspends the failing nodes

A model that tested the product found it. After a pause that was longer than the circuit breaker's window, 24 of 56 failing nodes were suspended within 10 s.

Its cause, fix and test are those of [sampling-3](sampling-3-failover-bypasses-circuit-breaker.md).
