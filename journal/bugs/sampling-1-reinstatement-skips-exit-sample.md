# sampling-1: ending an operator's suspension passes an exit's sample without a challenge

A model that tested the product found it. A node that had dropped every piece exited with its held pay after `node suspend` and `node reinstate`.

**Cause.** A reinstatement accepted any disclosed sample, although a node is asked nothing during an operator's suspension.

**Fix.** From feature version 5, it accepts an exit's final sample only if the node has failed it, which is what the operator then overrides. Otherwise the challenges continue.

**Test.** `TestReinstatedExitMustProveItsSample`.
