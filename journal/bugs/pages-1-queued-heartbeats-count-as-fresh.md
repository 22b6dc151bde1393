# pages-1: after a short loss of quorum, dead nodes had just reported

**Found by** a model that used the dashboard. It showed "Safe" for 20 to 30 s while 301 objects were unreadable.

**Cause.** The surviving coordinator queued heartbeats while there was no leader. The next leader dated them by their arrival, and they also extended its lease.

**Fix.** A batch has the age of each heartbeat, and its own time on the leader's clock, from the leader's last reply. A leader of another term returns its
time instead of recording the batch. A heartbeat from before the term is no report, so the state stays unknown.

**Tests.** `TestForwardedHeartbeatsCountFromWhenTheyWereSent` and `TestHeartbeatFromBeforeTheTermIsNoReport` fail without the fix. So does
`TestBrowserShowsNoSafeFleetAfterNodesFailDuringALossOfQuorum`, which reads the page of a cluster with production's timeout in Chromium.
