# history-6: two of three coordinators do not serve after one of them restarts

**Found by** a model that tested the product. With a dead, and b restarted, every request gave 503. **It stays open** for three replicas (K28).

**Why no fix is possible.** Suppose that a and b acknowledged a write that c lacks, and that b's disk was then rolled back. b and c now have
exactly the disks and messages of a run in which that write never happened and b's disk is intact. Serving in the second run means serving in
the first, which loses an acknowledged write after the loss of one disk. A marker of a clean stop is rolled back with the disk. Only a counter
outside it could distinguish the runs, and the product assumes no such hardware.

Five replicas tolerate this case, and with [partial polls](../partial-polls.md) also a restart while two are down, but not a cold start with a dead member. `override-recovery` is the operator's statement that ends the wait.

[Automatic replacement](../automatic-replacement.md) limits both cases to the first minutes of an outage, if there is a spare coordinator.

**Test.** `TestRunningMajorityServesAfterARestart` is an expected failure. `TestRestartsAfterTheReplacementOfAZoneStallNoGroup` covers the time after a replacement.
