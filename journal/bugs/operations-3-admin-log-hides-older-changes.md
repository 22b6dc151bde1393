# operations-3: `admin log --caller` omits older changes

**Found by** a model that tested the product. A key that a stolen certificate had created 31 days earlier was not listed, without a note.

**Cause.** `--since` defaults to 30 days, also with `--caller`.

**Fix.** `--caller` has no default age, and warns if no change has that caller. `at-risk --account` refuses an unknown account, unless the caller may not read accounts.

**Test.** `TestLogOfACallerHasItsOldChanges`.
