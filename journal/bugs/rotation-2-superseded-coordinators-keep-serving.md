# rotation-2: after a rotation, the coordinators that a restore superseded never stopped

**Found by** a model that tested the product. The old data centre returned, and answered stale reads on a healed network.

**Cause.** The restored coordinators dialed the previous addresses with the requirement of the new authority's endorsement, so each handshake failed.

**Fix.** They dial those addresses without it. Such a call sends only the cluster's ID and incarnation, and its answer is ignored. The inbound check is
unchanged, because a thief of the old secrets could otherwise stop every coordinator.

**Test.** `TestRestoreWithNewSecretsStopsTheOldCoordinator` fails without the fix.
