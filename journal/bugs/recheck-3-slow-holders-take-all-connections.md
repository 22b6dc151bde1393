# recheck-3: at the connection limit, slow holders delayed all downloads

**Found by** a model that tested the fixes of payload-1 and payload-2. With a limit of 32 connections and 48 holders that send 300 B/s, downloads of 3 MB took 95 s
instead of 2 s. No byte was wrong.

**Cause.** A replaced call continued beside its substitute and kept its connection, also while the substitute waited for one. Up to 64 observed calls did too.

**Fix.** While the pool is saturated, a replaced read ends at the next review. A read does that once for each holder, so it still finishes if it needs slow ones.
Observed calls take at most a quarter of the connections.

**Test.** `TestSlowHoldersKeepNoConnectionFromTheirSubstitutes`: 3 s of virtual time, and 13 s without the fix. On separate processes, eight downloads took 2.3 and 2.5 s
instead of 93 and 94 s.
