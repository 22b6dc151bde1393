# audit-7: an intact node on a slow link cannot be reinstated

A model that tested the product found it. At 2 Mbit/s, 93 to 124 of 256 challenges passed.

**Cause.** Every coordinator sent all challenges in the same order under one timeout, and an unsent one counted as unproven.

**Fix.** Each coordinator starts at another challenge, and the unanswered ones are repeated for as long as any passes.

**Test.** `TestDisqualificationOfANodeOnASlowLinkIsOverturned`.

**Cost.** The command can take several times `audit.timeout`.
