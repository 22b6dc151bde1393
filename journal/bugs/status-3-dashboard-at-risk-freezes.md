# status-3: the dashboard showed no object at risk for minutes after an outage

A model that tested the product found it. After an outage of 65 s, the page said "0 objects" for 11 minutes while 174 were
unreadable.

**Cause.** A report was kept for ten times the duration of its scan, including the wait for a leader.

**Fix.** A scan that overlapped an outage is kept for 5 s. The page shows the outage as an error, updates itself, and marks a
report as outdated after 30 s. The node pages update too, a suspended node is also shown as offline, and the overview is not
"Safe" while an online node has yet to report to the leader. A deadline for the scan was rejected, because a correct scan of a
large cluster has no known duration.

**Tests.** `TestAtRiskPageReportsAnOutageAndScansAgainAfterIt`, `TestNodePagesUpdateThemselves`,
`TestOverviewIsNotSafeWhileUnreportedNodesCouldChangeThat`.

**Cost.** An open page keeps the coordinators scanning for an eleventh of the time.
