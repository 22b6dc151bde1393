# lead: a leader that read its rows slowly kept leading

**Found by** a model that read the code, and shown in the simulation only: with 400 ms per applied entry, a member kept its 3 groups.

**Cause.** Fitness measured only the syncs of the log.

**Fix.** Members also compare the time in which they apply one entry, with a tolerance of 200 ms. Dividing by the entry count keeps a
catch-up from counting. It costs two clock readings per batch.

**Test.** `TestMemberThatReadsItsRowsSlowlyLeadsNothing`.

**Limit.** Reads outside the log are not timed, so the symptom needs some writes.
