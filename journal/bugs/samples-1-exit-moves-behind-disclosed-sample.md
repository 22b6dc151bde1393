# samples-1: a node that knows its sample erases its pieces and exits

A model that tested the product found it. The node caused its suspension, and answered every batch of its sample but the last. It then went offline, requested its exit and
erased all other pieces. Once they were rebuilt it returned, and exited with its held pay.

**Cause.** The moves waited only for a stored sample, also if that was disclosed. The exit's own sample was then drawn from no piece.

**Fix.** An exit moves pieces only while an undisclosed [sample](../sealed-sample.md) is stored.

**Test.** `TestExitMovesNoPieceWhileItsOnlySampleIsDisclosed`, with the request before and after the disclosure.

**Cost.** The exit of a suspended node that goes offline during its verdict pauses until it returns or is disqualified. Its pieces are not healthy, so repair still protects
their segments. A sample cannot cover the pieces that such repairs have replaced before its draw.
