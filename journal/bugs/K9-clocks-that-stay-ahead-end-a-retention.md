# K9: a retention ends early if most clocks are ahead at its start and at its end

**Found by** a model that listed the journal's limits.

**Inherent.** In one history, the clocks are right, and a customer locks a version for 10 days. In another, 20 days earlier, they are 20 days ahead, and the customer names the same date, which
is 30 days away. The coordinators read the same clocks and receive the same command in both. The first history must permit the deletion after 10 days, so the second does.

**The customer's clock** does not separate them. A signature's date must be within 15 minutes of the cluster's, and the AWS SDKs adopt the server's time after a refusal. The Go client sends
the time of an upload, but trusting it would let one slow clock prolong a retention that nobody can shorten.

**Test.** `TestRetentionOutlastsClocksThatStayAhead` is expected to fail.
