# points-1: one damaged checkpoint hid the later ones of its file

**Found by** a model that tested the fix of followup-8.

**Effect.** The backup was current, but the restore lost up to an hour.

**Cause.** The reader stopped at the first damaged frame.

**Fix.** It continues at the next intact frame, so damage costs only the points that it touches.

**Test.** `TestDamagedCheckpointHidesNoLaterOne`.
