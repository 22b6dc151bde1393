# tools-7: a wiped node is reinstated once repair has replaced its pieces

A model that tested the product found it.

**Cause.** Only listed pieces were challenged, so every check passed without any.

**Fix.** Its failed pieces are challenged also after their replacement. A disqualified node with failures gets no filter, so that it keeps
them.

**Test.** `TestDisqualificationIsNotOverturnedBecauseRepairReplacedThePieces`.

**Cost.** Such a node frees no space by itself.
