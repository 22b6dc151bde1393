# accounts-9: a second rotation ended the grace of the first

A model that tested the product found it. Nodes dropped the first key 22 s into its hour.

**Cause.** The state had one previous key and one deadline.

**Fix.** From feature version 3, a rotation moves a key in its grace to a list with its own expiry. A later, shorter grace also
ends the older keys. Refusing the second rotation was rejected, because it may answer a second theft.

**Test.** `TestSecondRotationKeepsTheGraceOfTheFirst`.

**Cost.** One more key in heartbeat replies for each overlapping rotation.
