# deadlines-1: a long `node.offline_timeout` let audits disqualify unreachable honest nodes

**Found by** a model that tested the fixes for reverted settings. With a timeout of 45 s and a `containment.deadline` of 60 s, 5 of 5 nodes behind a
firewall were disqualified.

**Cause.** A node with heartbeats that nobody reaches becomes offline after twice the timeout, and its pending challenges age as online until then.
`admin set` accepted a timeout of up to 24 hours without confirmation, which is the default deadline.

**Fix.** A timeout over 8 hours needs `--yes`, as a deadline below 24 hours already did. So no unconfirmed combination reaches the deadline. The
script, whose deadline is that of a development cluster, still shows the effect.

**Cost.** None.

**Test.** `TestSettingsThatEndangerDataNeedConfirmation`.

The same tester found two statements of the changelog too broad, and they were corrected:

- deadlines-2: two `node rotate-key` in a row end the first key at once, which is their purpose after a leak. An upload that began before both can fail.
- deadlines-3: after a failover, the space metrics use replicated values for about 5 s, and those lag by up to 1% of a node's capacity.
