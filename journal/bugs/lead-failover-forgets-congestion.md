# lead: a new control leader forgets which witnesses are congested

A model found it by reading the fix of [fleet-7](fleet-7-congested-witnesses-make-honest-node-unpaid.md), and reproduced it in a test of the
service score. After a failover, a node that had timed out at a congested witness was unpaid instead of only unserving.

**Cause.** The checkpoint had neither the end of a witness's congestion nor the flag of a score that includes such timeouts. A witness with few
reads does not repeat its report soon.

**Fix.** The checkpoint has both.

**Test.** `TestNewLeaderKeepsTheShortRecoveryOfANodeThatTimesOutUnderCongestion`. It was not run on separate processes.

**Cost.** While a witness is congested, each checkpoint repeats the list of witnesses. It needs feature version 3.
