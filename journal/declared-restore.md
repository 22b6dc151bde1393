# The operator declares a restore

## Decision

`cluster restore` requires `--replace` or `--trial`. A trial gets a new certificate authority, so no live process of any release completes
a handshake with it. It loses the webhook, and starts with every node offline, so its coordinators dial none. Nothing infers a trial.

## Problem

A trial had the production authority and a higher incarnation, so every process that followed it refused the live cluster afterwards.
Eight functions in four packages inferred a trial from addresses, join tokens and node counts. About 18 bugs each added one input to that inference.
[procedures-2](bugs/procedures-2-trial-of-older-backup-takes-nodes.md) showed two executions with equal inputs and opposite right answers.
The inference also failed the other way: gateways never followed a real restore at new addresses of a cluster without nodes.

## Options

| Option | Result |
|---|---|
| Compare addresses with the live cluster, at the command and again at the start, and store the result in marker files | The previous design. Wrong whenever no live coordinator answers |
| Refuse nodes until a join token is created, unless an old coordinator answers | Tried earlier. It broke the restore in place, which is the usual emergency |
| An optional `--trial` | Rejected: forgetting it replaces the cluster |
| Require a flag only if no old coordinator answers | Closes the bugs, but keeps most of the inference |
| Always require a flag | Chosen. Scripts need the flag |
| Also refuse `--replace` while the old cluster has a leader | Not built. A restore after a wrong deletion starts from a running cluster, and the unlock already guards it |

A replacing restore calls the addresses that it has left only while access is unlocked. That replaces the wait for 5% of the nodes, which
never ended in a cluster without nodes. Since [the unlock needs the nodes](two-histories.md), a drill that is run with `--replace` by mistake
at an unused address stops nothing. At the address of a member, or at one that a node or gateway still lists, it is a real restore.

## Result

The markers `TRIAL` and `FLEET`, the routers' trial rules, the unresolved addresses and six fields of the topology and the identity exchange
are deleted. `cluster restore` opens no connection, and so does not wait 2 s for dead coordinators. A router follows a higher incarnation
at its first reply. The stored fields of feature version 3 still replay, and have no effect.

A trial that an earlier release wrote has the production authority, and counts as a real restore. It must be deleted before an upgrade.

`TestTrialAtTheAddressOfARemovedMemberAffectsNothing`, `TestTrialAtTheReplicatedAddressOfAMovedMemberAffectsNothing`,
`TestOnlyAReplacingRestoreKeepsTheWebhookAndTheAuthority` and `TestRestoreAtANewAddressServesAClusterWithoutNodes` run on separate processes.
They replace the tests that the earlier bug files of trials name, whose mechanisms no longer exist.
