# worker-1: the request for huge pages crashed a process with a data limit

A model that tested the product found it. A worker under `ulimit -d 4000000` ended with "out of memory" at each start.

**Cause.** The request allocates up to 8 GiB of untouched heap, and Go treats a refused mapping as fatal.

**Fix.** The process first maps twice that size itself, and runs without huge pages if that fails.

**Test.** `TestDataLimitFailsTheRequestWithoutACrash`.

**Cost.** Two system calls at a start.
