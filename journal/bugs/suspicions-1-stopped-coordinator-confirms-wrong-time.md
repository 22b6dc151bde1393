# The last clock reading of a stopped coordinator let a minority end a retention

**Found by** a model that tested the fix of followup-6.

**Symptom.** A coordinator was stopped while its clock was ahead. When two more clocks of five went ahead later, 20 of 20 versions under a compliance retention were destroyed.

**Cause.** A peer's last reading counted toward the confirmed time however old it was, and advanced with the local monotonic clock.

**Fix.** A reading confirms a time for 5 s. Freezing it instead would not suffice, because a clock that was 30 days ahead has already confirmed those days.

**Cost.** No retention or lifecycle age ends on a coordinator that does not currently hear most coordinators.

**Remains.** The median, which gives dates and checks signatures, still uses that reading. It breaks the tie between two running coordinators of three.

**Test.** `TestStoppedMemberWithAWrongClockConfirmsNoTime`.
