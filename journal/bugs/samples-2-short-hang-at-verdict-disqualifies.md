# samples-2: a few minutes of timeouts at its verdict disqualify a suspended node

A model that tested the product found it. A suspended node had restored its pieces, and was killed for 7 s just after the disclosure of its sample. With a retry interval of
1 s and an offline timeout of 10 s, it was disqualified.

**Cause.** A challenge of a due verdict is unproven after about five retry intervals without an answer, as a recheck was before. With the defaults a crash is safe,
because the node is offline first. A disk that hangs for 3 minutes while heartbeats continue is not.

**Open.** `TestDiskThatHangsBrieflyAtItsVerdictIsNotDisqualified` is expected to fail. No fix was attempted. Timeouts should count only after `containment.overdue`
online, which delays the verdict of a stalling node by as much. Meanwhile `node reinstate` overturns the verdict.
