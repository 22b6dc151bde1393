# known-45: verification found segments below the threshold after the cluster reported that it was safe

**Found by** benchmarks of earlier builds: 434 segments in one run, and 1 and 2 in two storms of a299222. No object was lost.

**One cause was reproduced.** A shard reported the count of its last complete scan. It said 0, and the dashboard "Safe", while its own queue held injured segments:
those that were committed with 35 to 51 pieces or lost a piece since, and those that the scan after an outage had found so far.

**Fix.** If the last scan found none, the report counts the queued and leased segments below the threshold.
`TestReportCountsASegmentThatWasInjuredAfterTheLastScan` fails without the fix. The loss of under 1% of the nodes still shows only with the next scan, whose age the
status has. **Cost:** an upload whose last pieces are not listed yet can count for a moment.

**The benchmarks' shortfall was not reproduced.** None of 16 completed storms on 140 nodes, with and without a bandwidth limit and slow links, verified a segment below the threshold.

**Likely cause.** The verifier of those builds skipped an online node after two failed calls; see [the analysis](../fleet-scale.md#the-verifications-shortfall).
The two storms kept no evidence. Three things in the code prevent or expose each explanation:

- The verifier gives an online node five attempts, and counts unread pieces apart from missing ones (`verify.Causes`).
- A slot is listed only with the node's receipt, which the shard's leader verifies (`commitEntry.verifyResult`).
- `storm` accepts "safe" only from scans at the current fleet epoch, and fails if a segment then verifies below the threshold.
