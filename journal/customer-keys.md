# Customers' keys

**Decision.** The keys of an account form a forest. Apply keeps each key within its parent's scope and expiry, and a revocation marks the whole
subtree in one entry. The permissions `manage-keys` and `usage` are granted only by name.

## Problem

A leaked key stayed valid until the operator acted, and a customer could see neither quota nor charges. Self-service must not help a thief.

## Who may manage keys

| Option | Result |
|---|---|
| Every unrestricted key | The restic keys of an upgraded cluster are such keys. A thief would create others that survive the revocation. |
| The default of new keys only | The same `admin key create acme` that made those keys would make more of them. |
| **Only a key that lists the permission** | Chosen. The operator issues one such key to each existing customer, once. |

Usage has its own permission, so that a monitor needs no right to create keys, and a stolen backup key does not reveal the bill.

A key that manages only its descendants could not revoke the existing restic key, which is the case that matters. So a key without a parent also
manages the keys within its scope. A child has no such right, or it could revoke its parent.

## What a revocation reaches

| Option | Result |
|---|---|
| Only the key | The keys that a thief has created stay valid. |
| Check the chain of parents on each request | A lookup per level on the hottest path of the coordinators. |
| **Mark the descendants in apply** | Chosen. It visits the account's keys once, and requests cost what they did. |

Rotation is the difficult part. If children ended with the old key, a routine rotation would stop every backup, so they move to the new one. A thief can
rotate the stolen key itself, so the old record names its successor, and a revocation follows that link unless the successor is the revoker. The old
key stops managing, because revoking itself would otherwise lock its owner out.

All predecessors name the latest successor, so that deleting an invalid record cannot break the chain. The first version then missed the keys in
between, which were still in their grace. The property test found that in its 30th case. It lets a thief make 20 random changes, enumerates each new key's rights
without the production comparison, and revokes the stolen key.

That test had neither the owner's rotations nor evictions, and missed a bug in each. A key now stores its *issuer* beside its parent. `TestRevocationsMatchTheModel`
records only which request returned which secret, and requires each revocation to reach all of that.

| For keys that a rotation has moved | Result |
|---|---|
| The replacement inherits the old key's links | The revocation of an old predecessor, as in a rotation of the secrets, ends the new key. |
| Each moved key lists its former ancestors | One entry can write the product of children and ancestors. |
| **One link to the issuer, whose record is kept** | Chosen. |

| For the predecessors of a valid key | Result |
|---|---|
| Keep their records | A key that rotates itself hourly reaches the limit in 42 days. |
| Keep them for a time | A leak that is noticed later cannot be revoked. |
| Keep a row in the store only | One account can add 864,000 rows a day to the control group. |
| **Their IDs share 12 characters** | Chosen. The revocation of an unknown ID finds the latest key with that start. Within a lineage, an ID has 40 random bits. |

## Secrets

A secret is derived from its key's ID. A customer who chose IDs could therefore obtain the secret of a key that a restore has lost, so the coordinator
chooses them, and a retry reads the first one from the stored result. Only the same calling key can read that result. Random IDs also let invalid
records be deleted, which bounds an account at 1,000 records. A key inherits its creator's [generation of the master key](secrets-rotation.md).

## Cost in the control group

A rotation rewrites the children of its key. With a limit of 1,000 keys alone, a customer could give each 100 bucket names and a long prefix, and make one entry write 7.5 MB
and take 57 ms, ten times a second. The keys of an account are therefore limited to 256 KiB too, and apply compares the scope of the target only.
The worst entry now takes 4 ms, with 1,000 small keys (`BenchmarkRotateKeyWithChildren`, one run of 20).

## Customers with only the S3 endpoint

IAM's `CreateAccessKey` has no scope: that takes users and policy documents, of which the gateway could honour a small part. Five JSON calls with
SigV4 need only curl, and reuse the Go client, so they add no authorization code.

## Open

A restore loses the revocations that followed its backup. The operator repeats customers' ones from the coordinators' logs, like any other.
