# rejoin-3: after a move by configuration files, `add` refused the vacated address

**Found by** a model that tested membership changes.

**Cause.** `add` and `replace` compare with the replicated addresses, which such a move does not update.

**Fix.** Both commands first record the address in use of each member that has left or taken the requested one, in the same entry. So the
vacated address is free, and the new one is refused, which it was not before. The other members keep their entries, because the leader's file
may spell their addresses differently from other files. There is no cost.

**Failed attempt.** The first change only named a workaround in the manual.

**Test.** `TestAddChecksTheAddressesOfTheConfigurationFiles`.
The reproduction passes on separate processes.
