# limits-3: suspending or reinstating a region fails partway

A model found it with 20,020 nodes in zones that were 20 ms apart. `node suspend --region` changed 2,775 of 2,860 nodes, and then reached its timeout.

**Cause.** One call for each node, eight at a time, shared the 30 s of `--timeout`.

**Fix.** Each success restarts that timeout. The count in the error is now called a lower bound, since calls in progress can still take effect.

**Test.** `TestChangeWithManyCallsTimesOutOnlyWithoutProgress`. The large run was not repeated.
