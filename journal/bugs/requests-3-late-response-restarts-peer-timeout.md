# requests-3: a response byte restarted the detection of a partition

A model that tested the product found it. An abandoned slow copy replaced a PUT 30 s into a partition.

**Cause.** The keep-alive timeout and `TCP_USER_TIMEOUT` added up.

**Fix.** The check reads the age of the peer's last packet from `TCP_INFO`, which replaces `TCP_USER_TIMEOUT`.

**Test.** `TestClientThatAcknowledgesNothingCountsAsClosed`, `TestKeepAliveResetsTheIdleTimeOfAWaitingClient`. The first fails
without the check, and also if a write restarts its idle time.

**Cost.** One system call for each check.
