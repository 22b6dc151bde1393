# followup-20: a restart waited for a coordinator that had been replaced

A model that tested the product found it. A failed coordinator ran for 2 s with an empty disk while its substitutes copied, and failed again. A later restart of the
others waited for its poll reply, until an override.

**Cause.** The removal of a lost replica lists its member as absent until it has a new one. A replaced member gets none.

**Fix.** A failed member that has a substitute is not listed, as it would not be after the removal of an intact replica. The members that an override excluded are still
polled. A group that listed the member under an earlier release keeps it until it returns or is removed.

**Test.** `TestRestartIgnoresAReplacedMemberThatBrieflyRanWithAnEmptyDisk`.
