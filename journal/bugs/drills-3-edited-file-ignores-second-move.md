# drills-3: a coordinator whose file had been edited once never learned of a second move

**Found by** a model that tested moves. All three coordinators had moved by an edit of the files. Two moved again, the file of the third was
unchanged, and no group got a leader.

**Cause.** A member's announced address counted only while the configured one equaled the replicated one. A move by files never changes the
replicated address, so every later announcement was ignored. Also, a member announced its address only once per connection, possibly before
it had found out at which of its own addresses it runs.

**Fix.** Every announcement is a candidate, after the replicated and the configured address. A member whose own address changes reconnects.

**Cost.** One reconnection per move. While a moved member is down, a process that runs on its former disk is taken for it, as was already the case
with an unedited file. The manual says to erase such disks.

**Tests.** `TestMemberWithEditedAddressesLearnsOfASecondMove` and `TestMemberAnnouncesAChangeOfItsOwnAddress`.
