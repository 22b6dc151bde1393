# `lost-uploads --abort` aborted an upload whose lost part had been replaced

**Found by** a model that tested the fix of retention-1, of which it is a sibling.

**Symptom.** Four parts that were uploaded again during the command got 200, and their completions 404.

**Cause.** The command decided from a snapshot, and aborted without a condition.

**Fix.** From feature version 5, the abort requires the upload's expiry time of the snapshot, which each part changes. Looking for the lost segment
among 10,000 parts would take too long in apply.

**Test.** `TestConditionalAbortKeepsAnUploadWithALaterPart` covers the shard's condition. The command was checked on separate processes only.
