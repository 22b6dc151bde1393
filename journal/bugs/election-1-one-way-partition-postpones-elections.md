# election-1: a coordinator that received nothing postponed the elections of the others

**Found by** a model that simulated a failover with only the leader's inbound traffic blocked. It took over 4.5 s in 4 of 300 seeds.

**Cause.** A replica that grants a pre-vote defers its own campaign. The former leader never got the answers, and asked again and again.

**Fix.** A replica does not defer to a member that has answered no probe for 1.5 s. All 300 seeds then finish within 4.5 s. There is no cost.

**What remains.** The followers hear that leader until its quorum check fails, after 1.5 to 3 s, and elect another a second later. A shorter check would
depose leaders during short pauses of their followers.

**Test.** `TestLeaderThatReceivesNothingIsReplaced`. In one run on separate processes, with the packets to the leader's port dropped, its 3 groups had
new leaders after 2.85 s. No PUT failed, and the slowest took 2.9 s. One run cannot show the rare postponement.
