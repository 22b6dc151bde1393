# sampling-6: a wiped exiting node that was retired exits without any proof

A model that tested the product found it. After `node retire` and `node reinstate`, an empty node exited with its held pay.

**Cause.** The disqualification deleted the exit's sample. The next one was drawn after the last piece had moved, so it was empty, and passed.

**Fix.** From feature version 5, an exit keeps its sample through a retirement or a disqualification for absence, and the node must prove it after a reinstatement. The open
sample also prevents garbage collection, so an honest node keeps those pieces.

**Test.** `TestReinstatedExitMustProveItsSample`.

**Cost.** The control group keeps up to 1,024 challenges for each node that is disqualified in that way during its exit.

**Remaining.** A node that is not exiting still loses its pending challenges with its disqualification. If repair has replaced all of its pieces, nothing is left to ask it.
