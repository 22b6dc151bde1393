# consensus-5: no spare replaced a coordinator once half of the members had failed

A model that tested the product found it. After a zone of two had been replaced, a third failure among six coordinators kept its votes.

**Cause.** A failure needed reports from a majority of all members, including those already replaced.

**Fix.** A failed member counts only while it is reachable. The decision still needs the control group's quorum. Half of the remaining members that fail at once
are still not replaced, because that looks like a partition. The manual says so.

**Test.** `TestSpareReplacesAMemberAfterHalfHaveFailed`. `TestSparesReplaceHalfOfTheMembers` is the expected failure of the remainder.
