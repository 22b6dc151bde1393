# notices-1: a trial restore at the former address of a moved member stopped the cluster at its next start

**Found by** a model that tested the fix of [procedures-2](procedures-2-trial-of-older-backup-takes-nodes.md). A member had moved by `replace`, and
later by an edit of the files. A trial ran under its name at the address of the command. The two others started before it, and were superseded.

**Cause.** A restart forgot at which of its addresses a member had answered. The first one then had authority until that member answered again.

**Fix.** A coordinator keeps those addresses in `member-addresses.json`. No address of a member with several can stop a coordinator before that
member has answered there. A restore that lacks the fleet is no such answer: its cluster ID tells it from a missed override.

**Failed attempt.** Without the file, no coordinator stopped, but their routers followed the trial and an admin command hung.

**Second cause.** A coordinator that had not reached the member since the move still gave its former address to routers, nodes and
`cluster restore`. Routers trusted the address of a member, and any reply raised their incarnation, also from an address whose poll they had rejected.

**Second fix.** Such an address is marked as unresolved. Heartbeat replies omit it, and a restore there awaits a join token. Only a topology poll
raises a router's incarnation, and no route leads to a rejected address. A router whose file has an address outside an unconfirmed restore follows
that restore only once it has the fleet or a join token.

**Failed attempt.** The rule for polls alone. The routers rejected the trial's polls, but sent it the calls for the leader of the same name.

**What that left open.** If no live coordinator answered, the trial took the nodes that had missed the move, as in
[procedures-2](procedures-2-trial-of-older-backup-takes-nodes.md).

**Final fix.** The operator [declares the restore](../declared-restore.md), and a trial has its own certificate authority. Of the earlier fixes, only
the file remains.

**Test.** `TestTrialAtTheReplicatedAddressOfAMovedMemberAffectsNothing`, on separate processes.
