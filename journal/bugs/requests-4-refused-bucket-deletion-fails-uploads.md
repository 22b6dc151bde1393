# requests-4: a refused DeleteBucket failed concurrent uploads

A model that tested the product found it. About 10 of 100 failed as unavailable.

**Cause.** The attempt seals the shards without objects, and a seal consumes a commit's ticket.

**Failed attempt.** A commit waited while its coordinator knew of an undecided deletion. One that overtook the control entry still met the seal.

**Fix.** From feature version 3, the coordinator marks a proposal so that a seal rejects it without storing a result. It repeats the
proposal, and its authorization, until the deletion is decided. After 10 s it proposes without the mark. So a client is told of a seal
only once that is stored, and its repetition with a new ticket cannot apply a write twice.

**Test.** `TestSealedCommitWaitsForTheOutcomeOfTheDeletion`, `TestCommitThatWasRefusedAsSealedNeverTakesEffect`,
`TestSealedCommitHasTheDateOfItsLastProposal`.

**Cost.** 3 bytes in each write's log entry, and up to 10 entries a second for each commit that waits.
