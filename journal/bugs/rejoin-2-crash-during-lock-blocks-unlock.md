# rejoin-2: a crash during the access lock still blocked the unlock

**Found by** a model that tested the fix of [procedures-5](procedures-5-restart-during-lock-blocks-unlock.md).

**Cause.** The survivors had flushed the lock but not the new incarnation, so that of the excluded members was not lower.

**Fix.** An equal incarnation suffices, since a later history with writes has a higher one. A member that an unlocked, newer peer admits can answer
polls, and is still awaited. There is no cost.

**Test.** `TestLockedOutMemberIsOutdatedUnlessItIsAhead`. The reproduction passes, but two runs without the fix passed too.
