# service-4: downloads failed on a very slow downlink

A model that tested the fix of client-3 found it. At 256 kbit/s, 10 and 11 of 16 downloads of 100 kB failed.

**Causes.**

- Such a link holds about 10 packets, and a download opened 29 to 80 connections. The link dropped up to three packets for each that it
  delivered, and connections in TCP's backoff timed out. Stalled calls were replaced, which added load. Neither limit of
  [client-1](client-1-small-files-fail-on-slow-link.md) covers dials, and one fast call keeps them from shrinking.
- Each download looked up its nodes at once, and each waiting call requested topology polls. A poll that timed out behind the lookups moved
  all of them to another coordinator.

**Fix.** It applies to clients without a role certificate.

- `linkshare.Throttle` lowers the concurrent reads, with their dials, to as few as 3. Its evidence is a late read during which the process
  received 2 to 192 KiB/s; silent nodes leave the link idle. Under a limit nothing is duplicated, a holder may time out once, and a
  coordinator call that times out is repeated.
- At most 320 addresses are looked up at a time, and a slow poll is followed by a pause.

**Failed attempt.** The throttle alone fixed single downloads, but 4 of 6 copies of many small files still failed.

**Test.** `TestReadsSucceedOverAVerySlowDownlinkThatDropsPackets`, `TestSilentNodesDoNotThrottleReads`,
`TestConcurrentTransfersShareTheirAddressLookups`, `TestSlowPollIsFollowedByAPause`,
`TestTimedOutCallIsRepeatedOnlyWhileTheDownlinkIsCongested`.

On separate processes, I ran eight copies of 1 to 64 files at 64 to 512 kbit/s. Before, 5 of 8 failed. After, 0 of 24 did, with queues of
0.2 and 2 s. They took 1.1 to 1.8 times the time of their content on the link, so the first reads are still partly repeated.

**Cost.** One atomic addition for each socket read. A new client needs more round trips to learn a large fleet's addresses. At a round trip
above 50 ms, it sees a failover up to 2 s later. If most nodes take over a second for small reads, it can throttle a fast link.
