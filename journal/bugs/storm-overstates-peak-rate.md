# `storm --cheaters` printed too high a peak rate

**Found by** a model that ran the benchmark under a bandwidth limit.

**Cause.** The first observation has the counters from before the loss, but the time of its detection. The repair of the cheaters' pieces in between counted as if it had taken no time.

**Fix.** `peak_bytes_per_second` starts at the second observation.

**Test.** `TestPeakRateOmitsTheBytesBeforeTheDetection` fails without the fix.
