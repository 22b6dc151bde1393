# ledger-5: status reported a lost quorum after a successful override

A model that tested the product found it.

**Cause.** It counted all members, also those that the override had excluded.

**Fix.** Coordinators that lead every group have a quorum, whatever their number.

**Test.** `TestMinorityThatLeadsEveryGroupHasAQuorum`.

**Cost.** None.
