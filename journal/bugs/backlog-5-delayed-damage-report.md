# backlog-5: a delayed damage report marks a rewritten piece lost

A model that tested the product found it. While a node's connection to the coordinator was delayed, a download found the same damage and
repair rewrote the piece on that node. The report then caused a second repair. The node got no penalty for it, and no data was lost.

**Cause.** A report names no generation, so `findReportedPieces` takes the one at its arrival.

**Open.** `TestDelayedScrubReportDoesNotMarkARewrittenPiece` is an expected failure. No fix was tried. The node does not know the generation
of a piece, and a slot has no time of its replacement. A fix needs a second exchange: the coordinator returns the generations, and the node
reads the pieces again and confirms them. Reading them after the connection is established would only shorten the interval.
