# refusals-1: bucket refusals became 503 during a rolling restart

A model that tested the product found it in the fix of [proxies-1](proxies-1-refused-bucket-change-takes-effect.md). With a restart
every 0.8 s, 65 of 1,170 requests that should get `BucketNotEmpty` or `BucketAlreadyOwnedByYou` got 503.

**Cause.** The client waited for the apply deadline of an unanswered attempt only once, and failed if the repetition had one too.

**Insufficient attempt.** With repetitions for one `MetadataTimeout`, 8 of 257 requests still failed.

**Fix.** The client waits and repeats for up to three times `MetadataTimeout`.

**Test.** `TestRefusedBucketChangeCannotTakeEffectLater`, case "unanswered repetition". On separate processes, none of 420 requests
failed during 231 restarts.

**Cost.** Such a refusal can take 45 s. In that run, 69 took over 4.5 s.
