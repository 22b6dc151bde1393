# rotation-8 and K23: secrets were called retired while programs of v0.3.0 still trusted them

**Found by** models that tested the product and read its design. Such a node, gateway, worker or Go client accepts the stolen coordinator certificate, also with renewed files.

**Cause.** Those programs trust every certificate of the first authority, and `secrets status` looked only at the coordinators' keys.

**Fix.** A node's record has the generation that it requires, and coordinators note the release of each connected program. `secrets status` counts both, and says "retired" only without any.
An activation is not refused for them, because it is urgent after a theft.

**What remains.** No file makes those programs refuse the thief and accept a renewed coordinator: both certificates must be of the first authority, or nodes of earlier releases could not connect.
So the finder's script still fails. The cluster does not know its customers' Go clients.
`TestRotationEndsEveryUseOfAStolenCoordinator` is the expected failure, also for the access keys, which [only their customers can replace](../secrets-rotation.md).

**Cost.** Each node's record changes once in a rotation. A node that stays offline delays "retired" until it is retired or disqualified.

**Test.** `TestSecretsAreNotRetiredWhileAKnownProcessAcceptsThem`.
