# notices-dns: a node whose IP address changed during a move of all coordinators stayed offline

**Found by** a model that followed a lead from the code. On separate processes, ten runs of `coordinator announce-addresses` did not reach a node
whose host name had a new IP address.

**Cause.** The notice went to the recorded IP address. Only a heartbeat made the coordinators resolve the name again, and the node could send none.

**Fix.** The command resolves the name, and sends the notice to the address at which the node's key answers, or else to the recorded one.

**Cost.** One DNS query per node with a host name. An unresponsive node with a changed record takes up to three timeouts of 5 s instead of one.

**Test.** `TestAddressNoticeFollowsAChangedDNSRecord`.
