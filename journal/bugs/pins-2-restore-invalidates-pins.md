# pins-2: a restore invalidates the pins of a GET that survives it

A model that tested the product found it. A slow GET ran across a restore, and an overwrite then ended it after 10 of 55 MiB, in 2 of 2 runs.

**Cause.** A pin's MAC covered the cluster incarnation.

**Fix.** It no longer does. A write ticket needs the incarnation because lost log entries may have used the ticket, but a pin writes nothing. Only a
gateway holds it, for one response, and each lookup checks the access key. If an alias names another node after the restore, that node has no such
piece, and the read [is not scored](pins-3-purged-reads-count-against-nodes.md). No release has issued pins, so the format needs no migration.

**Result.** All three GETs of the same script returned their 55 MiB, in 1 run.

**Cost.** A GET also finishes a version that the restore has discarded.

**Test.** `TestPinIsValidAfterARestore` in `internal/coordinator/objectapi`. It replaces the case that required the refusal.

Pins, and their tests, were later replaced by [retained versions](../retained-versions.md).
