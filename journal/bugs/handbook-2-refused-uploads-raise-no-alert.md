# handbook-2: during an upgrade, refused uploads raised no alert

**Found by** a model that tested the product. Two regions joined a vetted one while two of three coordinators were upgraded from 7556186.
The old rules refused every upload, but `status` had no `uploads_refused`, and its metric was 0.

**Cause and fix.** Those of [handbook-1](handbook-1-hazard-check-uses-future-rules.md), at no cost.

**Tests.** `TestUploadAlertFollowsTheRulesOfTheFeatureVersion` and `TestRefusedUploadsFollowTheRulesOfTheFeatureVersion`.

**Obsolete.** Releases below version 3 [are refused](../minimum-version.md), so the code and the tests for them were deleted.
