# denominators-1: a disqualified node without one intact piece is reinstated

A model that tested the product found it. The node's slots had been replaced twice, and `node reinstate` succeeded without a challenge.

**Cause.** Such slots were omitted from the failed pieces, because repair might have stored them on the node again. An empty list passed.

**Fix.** They are challenged. Over half of the failed pieces must pass, both with and without those that the node may have received again.
The recheck's rule ([backlog-4](backlog-4-proof-rejected-after-two-replacements.md)) decides which those are.

**Test.** `TestOverturnChallengesRepeatedlyReplacedSlots` has a node without its pieces, and one with them.

**Cost.** One more challenge for each such slot.
