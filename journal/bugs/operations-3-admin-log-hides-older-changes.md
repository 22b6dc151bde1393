# operations-3: `admin log --caller` omits older changes

**Found by** a model that tested the product. A key that a stolen certificate had created 31 days earlier was not listed, without a note.

**Cause.** `--since` defaults to 30 days, also with `--caller`.

**Open.** No fix has been tried. `TestLogOfACallerHasItsOldChanges` is expected to fail.
