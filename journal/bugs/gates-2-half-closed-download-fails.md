# gates-2: a slow download failed if its client had sent a FIN

**Found by** a model that tested the [end of abandoned downloads](gateway-bodies-fill-the-run-queue.md). A client that closed its sending side got status 400 if the nodes took 2 s.

**Cause.** That change took a FIN for the client's departure, whatever the download waited for.

**Fix.** Only a download that waits for its account's share of the memory ends, and with `SlowDown`.

**Test.** `TestWaitingDownloadEndsOnceItsClientHasLeft`.
