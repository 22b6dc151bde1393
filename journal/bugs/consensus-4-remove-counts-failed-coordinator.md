# consensus-4: `remove` counted a failed coordinator for its zone

A model that tested the product found it. The last running coordinator of a zone could be removed without `--allow-zone-dependency`.

**Cause.** The checks of zones and of the replica count included the members that had been replaced.

**Fix.** A change must keep the survival of a zone both with and without the failed members. Neither `remove` nor an increase by `set-replicas` counts them.

**Test.** `TestMembershipChangesCountNoFailedMember`.
