# manual-3: nodes ignored a new token while the old coordinators had a quorum

**Found by** a model that followed the manual. After a restore at new addresses, 0 of 42 nodes followed, so the unlock was refused.

**Cause.** A node tried its saved addresses before those of a new token. The locked cluster does not stop the old one, so each waited for the other.

**Fix.** The addresses of a changed token come first. The session keeps the digest of the earlier token until then, which tells a changed token from one of unknown age.

**Cost.** A node whose new token names only dead coordinators tries them first at each new connection. A node of v0.4.0 or earlier still stays with the old cluster until that stops.

**Test.** `TestChangedTokenIsTriedFirstAlsoAfterAReplyOfAnOldCoordinator`.
