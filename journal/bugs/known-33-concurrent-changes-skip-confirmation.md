# known-33: concurrent commands each passed the confirmation check

**Found by** a model that read the code. Parallel `node maintenance` or `node suspend` commands succeeded where sequential ones needed `--yes`. `retire` and
`drain` always need it.

**Cause.** The command line checked a snapshot, and then made the change unconditionally.

**Fix.** From feature version 3, every change of nodes or settings by an operator replaces a *fleet revision*. A command without `--yes` names the revision that
it checked. Apply refuses it under another, and the command checks again. The calls of one command share their new revision, so they do not refuse each other.

**Unchanged.** A program that calls the admin API gets no check, as the manual of 7556186 says. Such a call is the equivalent of `--yes`: requiring a confirmation
field would refuse every released caller, and the released command line could never confirm. Its changes do replace the revision.

**Test.** `TestConcurrentChangesNeedTheConfirmationOfSequentialOnes` fails without the fix.

**Cost.** One stored row. Concurrent commands repeat their scans. A suspension of several nodes can stop halfway, and says so.
