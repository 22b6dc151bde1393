# Dates

**Decision.** Decisions use replicated time. The control leader replicates the wall clock's offset at the start of each term, and
coordinators convert dates with the offset that held at the time.

## Problem

Control time stops without a leader, so every date shown lagged by all outages so far, and by the time from `cluster init` to the first start.

## Options

- **Advance control time to the wall clock.** A wrong clock would expire grace periods and challenges. Rejected.
- **Add the current offset for display.** Every outage would move all past dates. Rejected.
- **Store a wall time beside each control time.** Every record and command changes. Not built.
- **A table of offsets.** One row per outage or clock step of over 100 ms, and no record changes. Chosen. Converting in the coordinator also
  corrects old nodes and command lines. Dates from before the upgrade keep their lag, because no offset was recorded.

The first version applied an offset from the term's first time on. The test on real processes moved an account's creation date by the 8 s
of a later outage: a term starts at exactly the time of the last entry before it. An offset now applies only after that time.
