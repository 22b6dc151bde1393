# manual-4: a frozen zone stopped restore points for 2 s for each of its coordinators

**Found by** a model that followed the manual. With 18 coordinators, a restore after the freeze of the control leader's zone lost writes of up to 15 s. [archive-2's fix](archive-2-distant-backup-adds-no-point.md) caused it.

**Cause.** After each timeout the backup asked the next coordinator by name for the cut, and a zone's names are usually consecutive.

**Fix.** After the first timeout it probes all others, and asks them in the order of their answers. Asking all at once was rejected: a slow cluster would take as many cuts as it has coordinators.

**Cost.** One more round trip in such a round.

**Test.** `TestFrozenZoneDelaysACutByOneTimeout`. The finder's script loses no write older than 10 s.
