# A size below 1 without a unit meant "unlimited"

**Found by** a model that tested the product.

**Symptom.** `--quota 0.5`, `--send-limit 0.5` and `repair.bandwidth_limit=0.5` each removed the limit. `1.000GB` was 1 GB, and `20Mb` was 20 MB.

**Cause.** `humanize.ParseBytes` rounds down and ignores case, and 0 means no limit.

**Fix.** The commands refuse a fraction of a byte, a possible thousands separator and a unit of bits. Stored settings and configuration files
keep their meaning, because a stricter parser would stop a replica at an old entry, or a node at its start.

**Test.** `TestAmbiguousByteCountIsRefusedOnlyAsInput`.
