# Partial polls

**Decision.** If exactly three of five voters have been connected for 10 s, the leader demotes one of the other two through a joint configuration. In the
configuration that results, a restarted replica's [poll](replica-recovery.md) is complete once two active voters without a leader have answered.

## Problem (K28)

With a zone down, three voters A, B and C run. After C restarts, A and B are no quorum for a grant, and D and E cannot answer a poll. Every group stalled until the
zone returned or was replaced. The wait is needed while C, D and E are a quorum: C may have forgotten that it committed entries with them.

Without D's vote, a quorum is three of four, and so includes A or B. Those two have lost nothing, so they hold every committed entry.

## Options

A review prototyped these in the simulation, with frequent rollbacks, wipes and partitions.

| Variant | Seeds | Lost a committed entry |
|---|---|---|
| Partial poll with an odd number of voters | 400 | 36 |
| Demotion in a single step | 200 | 1 |
| Joint demotion | 2,000 | 0, but two seeds ended in a message loop |

A single step fails because Raft applies a configuration only once it is committed: C can hold the entry, and still win an election with D and E.

The implementation differs from that prototype in three ways.

- **The configuration says whether it permits a partial poll.** The prototype accepted any even number of voters, which includes those that a single step
  leaves. Such a group now [commits its configuration again](bugs/polls-2-disk-replacement-ends-partial-polls.md) first.
- **The restarted replica adopts the next term.** E may lead without having answered, and count an acknowledgement that C has lost. If C followed E in that
  term, it would become active without an entry that E then commits with A. If E lost the entry later too, B and C would complete its poll, and the three
  would elect B. This came from reasoning; no seed has shown it.
- **A voter that follows a leader does not count.** That leader can send a grant, and the next term would depose it without need.

## Verification

`TestGuaranteesHoldWhileAVoterIsDemoted` adds long outages of two voters to the random faults, with zones, replacements, membership changes and overrides.
It passed 1,000 seeds, and the three earlier random tests 400 new seeds each. A variant that skips the demotion loses an entry or elects two leaders in 12 of 60 seeds.

On five separate processes with 128 shards and one zone killed, writes resumed 5.0, 5.6 and 5.4 s after a restart of each other coordinator. Before, none
succeeded in 40 s. The voters were complete again 1.3 s after the zone's return.

## Cost

While D is demoted, C, D and E are no quorum. So if A and B fail after the zone has returned but before D has caught up, the group waits for one of them. If both have
lost their disks, it needs an override, which loses nothing because C has every entry. `TestGuaranteesHoldWhileAVoterIsDemoted` therefore damages one disk fewer while a voter is
demoted, except in the seeds that check only safety. The other tests keep the full fault model, so a long run can show this cost: 1 of 4,600 runs did,
seed 1042 of `TestGuaranteesHoldAcrossOverrides`. `TestGroupOfFiveSurvivesTwoLostDisksAtTheEndOfAnOutage` is its expected failure.
With three replicas the same cost would follow from one disk, so they do not demote.

**No small change removes that cost.** C may be the restarted voter, and may have forgotten anything. A and B can admit it alone only if C, D and E are no quorum, and those three can
elect a leader alone only if they are one. Nobody can change the configuration in between, because that needs a quorum too. What remains is to let the empty A and B waive their votes.
That is an override without an operator: it silently loses entries if C's disk is an old image too, where today the group waits and says why. It was not built.

**The stall was the worse bug,** so the demotion stays.

| | Without the demotion | With it |
|---|---|---|
| Faults needed | Two of five replicas are down, and a third process restarts, as in an upgrade or after a crash | Two of five are down for over 10 s, and two of the other three lose their disks before the demoted one has caught up |
| Effect | Every such group stops until the zone returns | The group stops, as it would anyway while four replicas are missing, and stays so after the zone's return |
| Remedy | Wait, or an override that cannot know what the zone holds | An override with all five, which loses nothing (`TestOverrideAfterTwoLostDisksBesideADemotedVoterLosesNoEntry`) |

A restart in the first 12 s of an outage, two restarts at once, and a cold start with a dead member still wait.
