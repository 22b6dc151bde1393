# repair-7: `delete-lost` ignored the pieces of disqualified nodes that nobody had retired

**Found by** a model that tested the product. It deleted an object whose nodes were disqualified for an outage and then returned, and one whose
retired nodes were serving it again. The facts of a node did not tell a retirement from other disqualifications. The fix is that of
[operator-3](operator-3-delete-lost-deletes-readable-objects.md), and the test is `TestOnlyARetirementDeclaresThatANodeWillNotReturn`.
