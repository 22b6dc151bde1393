# Rotating the master key and the certificate authority

**Decision.** A *generation* is one master key and one authority. `cluster rotate` adds one to the secrets file, and it reaches each process only
in its own files. One replicated command activates it. Certificates carry a signature of every generation. Nothing is ever deleted, so *retired* is a
computed state and no command. The rejected options were judged by reasoning; none was built.

## Problem

The manual's answer to one stolen coordinator disk was to copy every object to a new cluster. That disk yields:

| Secret | What the thief can do | After the activation |
|---|---|---|
| Wrapping key, and the stored segment keys | Decrypt those segments, and those of any later backup | New keys are wrapped under the new master key, and stored ones are rewrapped |
| Every order root key, also future ones | Read, store and confirm any piece | An order key rotation starts, from the new master key |
| Every access key's secret, also future ones | Act as any customer | New keys have new secrets. The old ones last until they are revoked |
| Ticket key, which also seeds the target groups | Choose a segment's ID and key | Old tickets last as long as the old order key |
| Rejoin ticket key | Admit any node in any region | Refused at once. A node's next heartbeat brings a new one |
| Address notice key | Add addresses to a node's list | Replaced by the next heartbeat. Notices are signed with each generation |
| Webhook secret | Forge events | New once the webhook is set again |
| The coordinator's certificate | Replicate, and impersonate a coordinator to nodes, gateways and clients, which learn no revocations | Refused by everything that knows the new authority |
| Digests of join tokens | Nothing | |

The authority's key is not on that disk. It is only ever stored together with the master key, and the stolen certificate needs a new authority too, so no
case calls for one rotation without the other. They are therefore one procedure.

## Distributing the new key

| Option | Verdict |
|---|---|
| In the log, under the old key | The thief reads it from any later backup |
| In the log, encrypted to each coordinator's certificate | A restore, a renewal and a new member each need another encryption. Whoever has the authority's key can be a recipient |
| An admin call that pushes it | The thief of the secrets file is an admin too, and could push first |
| Files, reloaded while running | Saves a restart, but open connections keep their old certificates, so each must be reopened anyway |
| Files and a rolling restart | Chosen: it is the procedure of an upgrade. The log has only fingerprints |

## Certificates

A chain from the new authority to the old one was the first idea. But the existing authorities have a path length of 0, which Go enforces on roots too,
so no released node would accept it. Selecting the certificate by server name needs a second round of restarts, since a client that knows the new name
fails on a coordinator that does not.

Instead the first certificate stays under the first authority, and each later authority adds an *endorsement* of the same key and names. Old programs
ignore it as an unused intermediate. New ones require it in addition. So one round of restarts suffices, the cluster ID and the digest in backups do
not change, and a node can miss any number of rotations. Each generation adds about 450 bytes to a handshake, hence the limit of 31.

A node learns the successor from a heartbeat, and only if its predecessor has signed it. Otherwise the holder of a stolen certificate could bind the node
to an authority of their own. It is sent only after the activation, so an abandoned rotation strands no node. An empty coordinator requires its newest
authority, because it has no state that could say otherwise. It refuses each request for that, as unavailable. It first marked the connection as revoked, so a
gateway or admin that was not yet renewed stayed refused after the state had arrived, and `coordinator wait` never returned.

## Rewrapping

The generation is one more byte of the stored key. Trial decryption would need no new format, but apply has no keys, and so could not check
the progress. Now apply itself reads each record before it moves the cursor, and stops at an outdated one for which the command has no key. A commit under an
earlier generation moves the cursor back. That happens when a leader has yet to apply the activation. Rejecting such a commit would fail a request, and waiting
for all tickets to expire would depend on clocks. An upload in flight is rewrapped at its commit.

The pass reads the two tables with segment records, so it needs no knowledge of versions, locks, parts or streams.

### Rate

A coordinator runs one step of 1,024 records at a time, and then pauses for a multiple of that step's duration. Three coordinators shared three cores of a
loaded machine with the load generator, at 128 shards, 3 replicas, 500 simulated nodes and 800 operations a second (`nimbara-lab coordinator prepare`,
`load`, `nodes` and `traffic`). No operation failed.

| Variant | Keys | Duration | Written by all three | p99 before | p99 during |
|---|---|---|---|---|---|
| Shards in turn, pause of 4 steps (fff23a74) | 806,000 | 18 s | 3.9 GB | 12 ms | 33 ms |
| Shards in turn, pause of 9 (817dec9a) | 609,000 | 25, 23 and 26 s | 4.1, 4.2 and 3.8 GB | 9, 11 and 14 ms | 36, 36 and 39 ms |
| One shard after another, pause of 9: chosen | 609,000 | 27, 25 and 28 s | 4.2, 4.1 and 4.2 GB | 10, 9 and 10 ms | 40, 33 and 50 ms |
| The same, with 4,000 operations a second for the first half | 637,000 | 38 s | 3.0 GB | 27 ms | 84 ms |

Two guesses were wrong. The longer pause did not lower the p99, and neither did writing one range of the store at a time. Both left the bytes written
at over four times the size of the rewritten records. The likely cause, which was not profiled, is that a store this small is one level, which each compaction
rewrites whole, on the cores that serve requests. The longer pause stays, because the rewrap is not urgent: the thief already has the keys that it covers. The
sequential order stays because it is the shorter code. Neither a store with several levels nor a coordinator with spare cores was measured.

That is 7,600 keys a second for each coordinator, at a quarter of a core. By extrapolation, a billion segments on 32 coordinators take 70 minutes. A step also
waits for two round trips, so with 50 ms between zones it is 900 keys a second each, and 10 hours. The pause, not the hardware, sets both figures.

## Retirement

Removing old keys from the coordinators was rejected. Earlier backups need them, a restored cluster needs them until its rewrap ends, and a missing key
is the only way to make an object unreadable. Their presence gives a second thief only what the first has. `secrets status` reports the retirement once nothing
stored or accepted depends on them.

Access keys cannot be rotated without their customers. Every credential that a customer has is known to the thief, so a key that a customer creates inherits
the generation of the calling key, and only the operator issues one of the new generation.

A restore activates the newest generation in the secrets file, since the backup may be older than the theft.

## Tests

`TestRotationFailsNoRequestAndEndsTheEarlierSecrets` runs the procedure under traffic, and then tries each stolen secret. `rotation_faults_test.go` has two longer tests:
a replaced, a frozen and a killed coordinator, nodes of every release, two rotations in a row, an override, and a restore of an earlier backup. The first run
found that a router never polled for an unknown name, so an activation after the replacement of a coordinator was refused.

## A wrong master key

A coordinator without segments has no key to decrypt, so it exits if most coordinators have another master key. A backup without segments has nothing to check the key against.
