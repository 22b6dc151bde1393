# pages-2: after a failover, dead nodes were shown as online

**Found by** a model that used the pages in a browser. The node list, a node's page, the regions and the histogram were green for up to 30 s, while only the tiles said "Unknown".

**Cause.** Those views showed the replicated state, in which a node is online until it times out.

**Fix.** `listStates` derives the displayed states in one place. A node without a heartbeat to the present leader is `unknown`, which has a column and a filter.
The histogram greys the bars that such nodes could injure, and the backlog's chart has a gap instead of 0. A node's page takes the heartbeat from the last poll,
so that viewers cause no listing of all nodes. It can therefore lag a failover by one poll.

**Test.** `TestBrowserShowsNoSafeFleetAfterNodesFailDuringALossOfQuorum/dead_nodes`.

## The commands

`admin nodes` and `admin node show` still said "online". Their text now says "unknown" too. In JSON, `state` remains the replicated one, beside `heartbeat` and `unreported`.
`TestNodeWithoutAHeartbeatIsNotListedAsOnline` shows it, and both commands did so on separate processes. **Cost:** `node show` lists all nodes once.
