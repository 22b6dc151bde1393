# drills-5: an old coordinator with an empty disk gave a real restore the old member list

**Found by** a model that tested restores. The old hosts returned after a restore, one with an empty disk. The restored cluster lost its quorum.

**Cause.** That of [drills-4](drills-4-empty-coordinator-gives-trial-live-members.md): both clusters accepted the empty coordinator, and the old
list had the higher version.

**Fix.** That fix protects the restored cluster while the coordinator is empty. It was not enough: after `coordinator add`, the same process had the
restored cluster's ID and passed the old list on. Now an empty coordinator that two clusters have contacted exits when it is offered a snapshot.
Its restart discards the list.

That was incomplete: see [hosts-2](hosts-2-empty-coordinators-pass-old-members.md).

**Cost.** One restart of such a coordinator, which its systemd unit performs.

**Test.** `TestEmptyCoordinatorThatTwoClustersHaveContactedAcceptsNoSnapshot`.
