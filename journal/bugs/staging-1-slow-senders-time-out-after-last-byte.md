# staging-1: concurrent uploads time out after their last byte on a slow uplink

**Open.** A model that tested the product found it. It needs no fault, costs only availability, and is also in 7556186.

**How it shows.** A gateway with 1 GiB and an uplink of 100 Mbit/s received three PutObject calls of 190 to 200 MiB from one account,
each sent at 20 MiB/s. boto3, without retries, sent a whole body and then had no response within its read timeout of 60 s.
That happened to 3 of 9 uploads, and to 2 of 6 with 7556186. In one run each, three unthrottled uploads succeeded with a longest
stall of 46 s, and two throttled ones with 48 s. After an outage, an unthrottled upload timed out too
([spills-1](spills-1-concurrent-uploads-stall-after-outage.md)).

**Cause**, from the code. A segment that takes longer than `maxFillTime` to fill goes to its temporary file without queueing for memory.
For the last segment, the waits for memory and for the uplink and the transfer then all follow the last byte of the body.

**No fix was attempted.** A slow segment would have to queue for memory while it fills. If it blocks its body for that, it also blocks a
producer that feeds several uploads ([client-5](client-5-uploads-deadlock-without-tmpdir.md)). If it keeps the memory, a slow sender
delays other uploads. Two earlier changes of this code caused regressions: [budgets-1](budgets-1-outage-spills-whole-upload.md) and spills-1.

**Workaround.** Run fewer large uploads at once. A longer read timeout should also avoid it, which was not measured.

**Test.** `TestSlowBodyWaitsForMemoryBeforeItsLastByte` is expected to fail. It shows the order of the waits in virtual time, not the
timeout: while the memory is occupied for 30 s, a slow segment waits for 26.8 s after its last byte, and a fast one not at all.
