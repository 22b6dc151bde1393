# scale-5 (K29): coordinators that lack CPU time demote each other, and blame their disks

**Found by** a model that tested the product with 20,020 nodes. Five of nine equal coordinators led nothing, with `slow_disk` and `slow_network` alerts.

**Cause.** The latencies of probes, syncs and applications include the wait for a processor. Near saturation, equal loads give very unequal waits.

**Fix.** A coordinator measures that wait ten times a second: how late a timer's goroutine runs, after yielding once. It deducts ten such waits from each latency
before it blames the disk or the network. If it is an outlier only without the deduction, the cause is `slow_cpu`. That demotes it only if the typical peer
waits at most 3 ms, or under a tenth as long.

**On separate processes,** one of five coordinators shared a core with 14 busy loops. It reported `slow_disk` before, and `slow_cpu` after.

**Failed attempt.** The mean of the Go runtime's `/sched/latencies` omits the wait for the operating system. It showed 0.2 to 2.6 ms beside syncs of 33 to 98 ms,
where the timer was 7 to 36 ms late.

**Cost.** A slow disk on a busy coordinator must exceed the deduction too: 50 ms more at a wait of 5 ms.

**Tests.** `TestBusyMembersDemoteNobody`, `TestOnlyMemberWithoutProcessorTimeNamesThatCause` and `TestSlowDiskIsFoundAmongBusyMembers`.
