# history-2: GetObjectAttributes combined two versions

A model that tested the product found it. During overwrites, the size was of one version and the parts of the next.

**Cause.** Two independent reads.

**Fix.** The listing of parts returns its object from the same read. With an older coordinator the gateway compares the versions
before and after it, and answers 503 if they differ. A copy onto its own key starts again after an overwrite, instead of answering
412.

**Test.** `TestGateway/*/AttributesDescribeOneVersion`, `TestGateway/*/SelfCopySurvivesAnOverwrite`.

**Cost.** A new response field.
