# linear-3: after a change of leader, a denied write is reported as an outage

**Found by** a model that tested the product. During a rolling restart, 11 to 13 of 17,000 forbidden deletions got 503.

**Cause.** A follower's refusal has the status of an unknown outcome, so the client assumes that the attempt may have been applied.

**Open.** No fix has been tried. `TestRefusalByAFollowerDiffersFromAnUnknownOutcome` is expected to fail. It shows the cause only.
