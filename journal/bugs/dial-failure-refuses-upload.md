# A cached dial failure refused an upload after its node had returned

**Symptom.** In a fleet with exactly 35 usable nodes, an upload failed with "too few pieces" for up to 500 ms after one of them had come back.

**Cause.** The pool repeats the error of a failed dial for 500 ms, so that a dead node is not dialed by every call. An upload normally replaces such a node, but this one had no spare.

**Fix.** An upload with fewer than 80 targets, of which fewer than 35 are connected, discards their cached failures (4f7bc215).

**Test.** `TestUploadWithoutSpareNodesDialsANodeThatJustRefused` runs in virtual time, and fails without the fix.

**Cost.** While such a fleet is below its minimum, each refused upload dials the missing nodes once.
