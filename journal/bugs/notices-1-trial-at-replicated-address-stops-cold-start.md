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

**Open.** If no live coordinator answers, the trial takes the nodes that have missed the move, as in
[procedures-2](procedures-2-trial-of-older-backup-takes-nodes.md). `TestTrialAtAnAddressThatNoNodeKnowsToBeFormerTakesNoNode` is the expected failure.

**Cost.** One small file. A real restore at an unresolved address needs a join token. After a real restore that reached no old coordinator,
a gateway, worker or client whose file also lists other addresses waits for the fleet or a join token. After a restore or an override, a
router's first call is repeated. Routers of 7556186 or earlier still follow an unconfirmed trial.

**Tests.** On separate processes: `TestTrialAtTheReplicatedAddressOfAMovedMemberDoesNotAffectAColdStart`,
`TestTrialAtTheReplicatedAddressOfAMemberThatWasNeverReached` and `TestNodesGetNoAddressAtWhichAMovedMemberHasNotAnswered`. Also
`TestRestoreAtAnUnresolvedAddressStopsNothing`, `TestIdleRouterLeavesATrialRestoreAtTheAddressOfItsLastLeader`,
`TestIdleRouterLeavesALockedTrialRestore` and
`TestRouterFollowsAnUnconfirmedRestoreOnceItHasTheFleet`.
