# consensus-2: a coordinator that was replaced during a rotation could not rejoin

**Found by** a model testing the product. It deleted its replicas, and then refused every peer that was not renewed yet.

**Cause.** An empty control replica counted as a new disk, which requires the newest generation.

**Fix.** `known-credentials.json` in the data directory has the active generation and the revoked certificates, and applies while the replica is empty. Such a coordinator had also accepted revoked ones.
A disk without the file is as strict as before.

**Test.** `TestCoordinatorThatDeletedItsReplicaKeepsItsGenerationAndRevocations`.
