# procedures-4: after all coordinators had moved, one led shards and refused every request

**Found by** a model that tested the operator's procedures. 12 of 20 objects were readable. The fix of accounts-2 caused it, since a coordinator
authorizes requests only after a recent call to the control leader.

**Cause.** Its router knew only the addresses of its file, all of which were dead. Replication has its own connections, so it stayed fit.

**Fix.** The router also polls the addresses that replication has resolved. For any other cause, a coordinator that follows a leader but cannot
confirm its state there fails the link reports of gateways and workers. Their complaints demote it, and at most a minority.

**Limit.** Without any gateway or worker, such a coordinator is not demoted.

**Tests.** `TestListedAddressesReplaceSilentSeeds` and `TestFollowerReportsThatItCannotConfirmItsState`. The reproduction passes on separate
processes. In another run there, a follower kept only its replication stream to the control leader. It gave up its 2 shards after 7.5 s with
`caller_link`, and none of 1,109 PUTs failed.
