# rejoin-3: after a move by configuration files, `add` refused the vacated address

**Found by** a model that tested membership changes.

**Cause.** `add` and `replace` compare with the replicated addresses, which such a move does not update.

**Fix.** None in the code. The manual names the command that updates the address. By reading, two coordinators that have exchanged their addresses
refuse that command for each other; there was no time to reproduce that or to add a test.
