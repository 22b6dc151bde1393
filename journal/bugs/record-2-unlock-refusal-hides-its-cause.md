# record-2: the refusal of an unlock said that all nodes follow

**Found by** a model that checked a record of requests. It killed 44 of 128 nodes 14 to 19 s after the cluster's start, retired them, and restored a backup.

**Cause.** The [lease's record](../two-histories.md#the-fleet-of-the-lease) in the one backup that was read had only the first 56 nodes, of which 29 were dead. So the cluster had lost its lease before the backup, and the record could not change.
The refusal was right, because the dead nodes could return to the old coordinators. Its text named another cause.

**Fix.** The text names the changes that did not count. An unlock with `--old-coordinators-stopped` [recounts](points-2-stopped-first-node-refuses-all-customers.md).

**Test.** `TestRefusalNamesTheRetirementsThatTheLeaseLacks`.
