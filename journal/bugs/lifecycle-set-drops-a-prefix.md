# `lifecycle set` kept only the last of two prefixes, and accepted an age that S3 cannot report

**Found by** a model that tested the product.

**Cause.** pflag keeps a flag's last value. An age is unsigned, and S3's documents have a signed number of 32 bits.

**Fix.** Every command refuses a repeated `--prefix`, `--id` or `--version-id`. Coordinators refuse a larger age before they propose it.

**Test.** `TestFlagsAreDecimalAndNamesDistinct`, `TestAgeMustFitTheDocumentsOfS3`.
