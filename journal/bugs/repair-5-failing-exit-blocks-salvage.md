# repair-5: an exiting node whose reads fail blocked the salvage of its segments

**Found by** a model that tested the product. With five of seven regions suspended, 55 of 100 readable objects were never rebuilt.

**Cause.** For a segment with fewer than 29 retrievable pieces, the copy of an exiting node's piece preceded salvage, and was retried for as long as
that node was online.

**Fix.** Salvage comes first. If it stores nothing, the same job copies the exiting holders' pieces. Only exchanging the two would let a
hopeless salvage block the exit.

**Test.** `TestFailingExitDoesNotBlockSalvage` fails without the fix. `TestExitCopiesPiecesOfSegmentsThatCannotBeRebuilt` covers the copy.

**Cost.** Such a copy gets the bandwidth share of salvage, a twentieth, instead of an eighth.
