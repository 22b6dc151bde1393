# holders-2: the waiver for vetted pieces put 34 of 37 pieces on one owner

**Found by** a model that tested the fix of [caps-1](caps-1-full-nodes-remove-owner-cap.md). With 19 of 20 owners full and 3 new nodes, uploads were acknowledged at a health of 9, and lost with the last owner.

**Cause.** Vetted pieces beyond the caps counted toward the minimum of 35.

**Fix.** An upload needs 35 pieces within the caps, as in release 7556186. The rule of [holders-1](holders-1-new-nodes-remove-owner-cap.md) includes the pieces beyond them.

**Test.** `TestVettedPiecesBeyondTheCapsDoNotCompleteAnUpload` fails without the fix. The original scenario now refuses the uploads, which is also the **cost**.
