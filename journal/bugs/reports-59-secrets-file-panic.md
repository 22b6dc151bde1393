# reports-59: `cluster join` panicked on an incomplete secrets file

A model that tested the product found it. An empty `cluster-secrets.toml` gave a stack trace.

**Cause.** No field was validated.

**Fix.** Loading checks the members, the counts, the master key and the authority's key pair, and names the file.

**Test.** `TestDamagedSecretsAreRefused`.

**Cost.** None.
