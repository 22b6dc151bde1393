# No process could connect to a coordinator's host name while the first name server was dead

**Found by** a model that read the code. In a network namespace with a silent first server, `admin account create` failed after 30 s.

**Cause.** The resolver asks the second server after 5 s. A dial, and a connection between coordinators, time out after 5 s, and each attempt began a new lookup.

**Fix.** `hostdial.DialTCP` lets a lookup outlive its dial, and keeps the result. A later dial waits 300 ms for a new one, and otherwise uses that. TLS authenticates
the peer, so a former address is harmless. The same command then took 5.7 s, from the start of the three coordinators.

**Cost.** While lookups are slow, a changed record takes effect one dial later.

**Tests.** `TestDialUsesALookupThatOutlastedAnEarlierDial` and `TestDialFollowsAFastLookupAndTriesEachAddress`.
