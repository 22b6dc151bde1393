# order-1: a distant gateway could never write a contended key

**Found by** a model that tested the fix of [K15](K15-abandoned-write-replaces-a-later-one.md). At a round trip of 2.6 s, every write of a key that another client wrote once a second got 503.

**Cause.** All renewals of an apply deadline shared one `MetadataTimeout`, and three refusals take six round trips.

**Fix.** Each of the first three renewals has its own timeout, and further ones share the third.

**Test.** `TestDistantWriteOutlastsTheRefusalsOfAContendedKey`.

**Cost.** A write whose every attempt misses its deadline fails two attempts later.
