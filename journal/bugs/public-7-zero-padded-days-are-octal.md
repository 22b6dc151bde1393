# `lifecycle set` read zero-padded days as octal

**Found by** a model that tested the product.

**Symptom.** `--expiration-days 040` deleted objects after 32 days. A repeated `--tag` name kept only its last value.

**Cause.** pflag parses integers with base 0, and stores `NAME=VALUE` pairs in a map.

**Fix.** `cli.Execute` wraps every integer flag of all three programs in a decimal parser, and every flag of pairs in a check for repeated names.
A new flag needs nothing.

**Test.** `TestFlagsAreDecimalAndNamesDistinct`.
