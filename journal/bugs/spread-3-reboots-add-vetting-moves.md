# spread-3: reboots of new nodes let vetting moves exceed 4 pieces of a segment

**Found by** a model that tested the product. After a rolling reboot of 49 new nodes beside full vetted ones, segments had 6 to 8 pieces on the new ones.

**Cause.** The limit counted only healthy slots.

**Fix.** It also counts offline ones within `repair.slot_retention`. Later ones do not count, or nodes that never return would block the vetting of others.

**Test.** `TestOfflineUnvettedHoldersCountTowardTheVettingMoves` fails without the fix. The original scenario leaves 4.
