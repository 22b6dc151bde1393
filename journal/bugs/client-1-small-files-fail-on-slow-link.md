# client-1: concurrent uploads of small files fail on a slow uplink

**Found by** a model that tested the product: `cp -r` of 16 files of 450 kB at 2.2 Mbit/s failed 7 to 12 of them.

**Cause.** Calls of up to 16 KiB bypassed every limit of the process's own link. All started at once, and connections in TCP's
backoff exceeded `NodeTimeout`.

**Fix.** `linkshare.Window` keeps about one second of calls of up to 32 KiB in flight, in each direction. The permits of large
calls do not suit them, because the duration of a small call is mostly latency. A stalled call leaves the window. While the
window is full or congested, stall detection and the pool's timeout allow for retransmissions. Small segments wait in
`AdmitUpload` too, with a backlog of their own.

**Test.** `TestSmallWritesSucceedOverASlowUplink`. Over real TCP, all 16 files were copied.

**Cost.** Each small call does several atomic operations on shared counters, and the window of a new process starts at 256 KiB,
which can add round trips to its first transfers. Neither was measured. While calls wait for the window, a silent node is
detected at least 4 s later.
