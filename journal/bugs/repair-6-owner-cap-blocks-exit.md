# repair-6: an exit never ended if the spare nodes of injured segments had an owner at the cap

**Found by** a model that tested the product: 46 of 58 pieces stayed on a drained node. The checker chose a repair that had no target instead of a
move, which may exceed the cap. The cause, the fix and the test are those of [leads-4](leads-4-targetless-segments-starve-repair.md).

**Since the [survival model](../survival-model.md).** A repair may use all of that owner's nodes to replace offline pieces. An exit that starts afterwards then has no node
left, and waits. One that starts first is served first.
