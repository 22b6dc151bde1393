# A worker's cost for a small segment in a wide fleet

**Decision.** A worker with 4,096 connections keeps its whole heap resident.

## Problem

On the [full fleet](fleet-scale.md#the-full-size-without-the-tail), the workers' machines were 95% busy at 1,400 segments a second.
Their heaps grew by over a gigabyte during the repair. On a virtual machine whose host backs memory on demand, 750 MB of that took 8 s of system time.
