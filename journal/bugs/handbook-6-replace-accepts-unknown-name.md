# handbook-6: `coordinator replace` accepted a misspelled name

**Found by** a model that tested the product. If NEW had been added before, the command and `wait` succeeded, and the intended coordinator stayed a member.

**Cause.** The leader took the request for the retry of a finished replacement.

**Fix.** The command checks that OLD is a member before its first call. There was no failed attempt.

**Cost.** Like `remove`, it fails if an operator repeats it after OLD has left.

**Test.** `startReplacedCoordinators` in test/deployment expects the refusal.
