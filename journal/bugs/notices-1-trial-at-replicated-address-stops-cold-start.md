# notices-1: a trial restore at the former address of a moved member stopped the cluster at its next start

**Found by** a model that tested the fix of [procedures-2](procedures-2-trial-of-older-backup-takes-nodes.md). A member had moved by `replace`, and
later by an edit of the files. A trial ran under its name at the address of the command. The two others started before it, and were superseded.

**Cause.** A restart forgot at which of its addresses a member had answered. The first one then had authority until that member answered again.

**Fix.** A coordinator keeps those addresses in `member-addresses.json`. No address of a member with several can stop a coordinator before that
member has answered there. A restore that lacks the fleet is no such answer: its cluster ID tells it from a missed override.

**Failed attempt.** Without the file, no coordinator stopped, but their routers followed the trial and an admin command hung.

**Limit.** A coordinator has no record until it has reached the member once after the move. Until then it lists the former address as the member's,
so routers can still follow a trial there until their processes restart.

**Cost.** One small file. A real restore at an unresolved address stops an old coordinator only once it has the fleet or a join token.

**Tests.** `TestTrialAtTheReplicatedAddressOfAMovedMemberDoesNotAffectAColdStart`, on separate processes, and
`TestRestoreAtAnUnresolvedAddressStopsNothing`.
