# status-1: differently spelled addresses made coordinators look unreachable

**Found by** a model that tested the product. With host names in one coordinator's file, 5 to 9 of 30 reports called a coordinator unreachable.

**Cause.** Each answer replaced the router's member list, which closed the connections of the polls in progress.

**Fix.** The router keeps a member's address until a poll fails there. It has no cost.

**Test.** `TestDifferentlySpelledAddressesCancelNoPoll`.
