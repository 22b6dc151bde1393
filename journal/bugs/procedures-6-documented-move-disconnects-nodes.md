# procedures-6: the documented move of all coordinators disconnected every node

**Found by** a model that followed the manual. 38 of 38 nodes reached no coordinator afterwards.

**Cause.** Nodes learn addresses from heartbeat replies. A coordinator that knew the new ones was already at an address that no node knew.

**Fix.** The manual moves them one at a time with `replace`, which the nodes follow, and which needs
[procedures-4](procedures-4-moved-coordinator-leads-and-refuses.md). A move of all at once still needs new tokens, and the manual says so. Coordinators
could tell the nodes over the piece protocol, but that would be a new message which released nodes ignore; it was not tried. No code changed.
