# `ledger accounts --period 010` exported period 8

**Found by** a model that tested the product.

**Symptom.** With a zero-padded number, the admin commands exported or closed another period, and set other limits.

**Cause, fix and test.** Those of [public-7](public-7-zero-padded-days-are-octal.md).
