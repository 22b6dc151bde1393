# Telling owners about their nodes

**Decision.** Everything that an owner must know is a node fact. One table, `fleet.Notice`, gives each fact its meaning and remedy,
for both the status and the webhook. The entry that changes a fact also appends its event to a replicated queue, which the control
leader delivers. The rejected options were judged by reasoning; none was built.

## Problem

An operator had no way to reach an owner, did not know the versions in the fleet, and a suspended node showed one word without a cause.

## Events

| Option | Verdict |
|---|---|
| The leader compares fleet views and retries from memory | Loses events at a failover, which tends to coincide with outages |
| Every coordinator sends | Five copies of each event, and still lost if the receiver is down across a restart |
| A replicated cursor over the fleet epochs | Small, but a node's row keeps only its last state, so verdicts can be skipped |
| A queue in the state machine | Chosen: no further entry per event, and one acknowledgement per 100 |

The URL is not a setting, because settings go to workers and viewers and such URLs often contain a credential.

## Outdated and unreachable

Both are facts, derived from the node's profile when a command is applied. Placement then needs no version strings, and events
need no second source. `Outdated` acts like `Full`: if it made pieces unhealthy, one setting could start the repair of the whole fleet.
Semantic versioning reads the `-3-gabc1234` of `git describe` as a pre-release, which would put a newer build before its tag, so that suffix is removed first.

## Small allocations

The smallest allocation is 16 MiB, but a node needs `node.minimum_free_space` (256 MiB) beyond its compaction reserve. `init` cannot
know the network's value, so it warns by the default. The status uses the real one.
