# backlog-5: a delayed damage report marks a rewritten piece lost

A model that tested the product found it. While a node's connection to the coordinator was delayed, a download found the same damage and
repair rewrote the piece on that node. The report then caused a second repair. The node got no penalty for it, and no data was lost.

**Cause.** A report names no generation, so `findReportedPieces` takes the one at its arrival.

**Fix.** The node first asks for a digest of the pieces' generations, reads the pieces again, and then reports them with that digest. The leader refuses the report
if a generation has changed. Reading them after the connection is established would only have shortened the interval.

**Test.** `TestDelayedScrubReportDoesNotMarkARewrittenPiece`.

**Cost.** A further call and a further read of the damaged pieces for each report. Nodes of v0.4.0 send no digest.
