# raft-9: a new bundle could not reach coordinators that had moved

**Found by** a model that tested the product. After the documented move, a coordinator with a new bundle dialed the former addresses and copied nothing.

**Cause.** Both `cluster-secrets.toml` and the replicated list keep the founding addresses.

**Fix.** Each connection states its sender's address. If the receiver's file was not edited for that member, the statement is a last candidate
for the probe that already chose between two addresses. `cluster join` lets a new name take a former member's address. Bundles of other roles
are written offline and contacted by nobody, so the manual's steps for a move include `cluster-secrets.toml`. There is no cost without a conflict.

**Test.** `TestEmptyMemberWithFormerAddressesRejoins` and `TestNewCoordinatorTakesTheAddressOfAFormerOne`.
