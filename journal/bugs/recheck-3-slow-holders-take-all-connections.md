# Open: at the connection limit, slow holders delay all downloads

**Found by** a model that tested the fixes of payload-1 and payload-2.

**Symptom.** With a limit of 32 connections and 48 holders that send 300 B/s, downloads of 3 MB took 95 s instead of 2 s. No byte was wrong.

**Cause.** A replaced call continues beside its substitute and keeps its connection, also while the substitute waits for one.

**Not attempted.** Aborting a replaced call while the pool is full should end it. There is no test yet.
