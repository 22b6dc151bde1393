# staging-1: concurrent uploads time out after their last byte on a slow uplink

**Open.** A model that tested the product found it. It needs no fault, costs only availability, and is also in 7556186.

**How it shows.** A gateway with 1 GiB and an uplink of 100 Mbit/s received three PutObject calls of 190 to 200 MiB from one account,
each sent at 20 MiB/s. boto3, without retries, sent a whole body and then had no response within its read timeout of 60 s.
That happened to 3 of 9 uploads, and to 2 of 6 with 7556186. In one run each, three unthrottled uploads succeeded with a longest
stall of 46 s, and two throttled ones with 48 s. After an outage, an unthrottled upload timed out too
([spills-1](spills-1-concurrent-uploads-stall-after-outage.md)).

**Cause**, from the code. A segment that takes longer than `maxFillTime` to fill goes to its temporary file without queueing for memory.
For the last segment, the waits for memory and for the uplink and the transfer then all follow the last byte of the body.

**Failed attempt.** A slow segment queued for memory once its rest would arrive within 1.3 s, and kept that for 2 s. That passed
`TestSlowBodyWaitsForMemoryBeforeItsLastByte`, but gained nothing on separate processes, so it was undone. The table has the seconds from each upload's last byte to its response.

| The gateway's memory | Without it | With it |
|---|---|---|
| 1 GiB, two runs | 45, 50, 62; 47, 47, 56 | 36, 46, 50; 33, 51, 61 |
| The default of a large machine, one run | 93, 109, 113 | 102, 113, 116 |

**A second cause.** With more memory, the gateway takes all bodies at once, and admits two minutes of its uplink (`TestAdmittedUploadsNeedUnderAMinuteOfTheUplink`).

**Not built.** A fix needs a backlog of under 30 s, a fair queue for it, and bodies that wait for that queue. The estimate of the uplink counts 35 s for a segment on slow nodes,
so such uploads would run one at a time. Repeated "100 Continue" responses would keep boto3 waiting, but some clients refuse more than a few.

**Undone attempt** (33d3b181). The timeout of boto3 applies to each read, and every response begins with `HTTP/1.1`. So after the body's last byte, the gateway sent one byte of that name
every 25 s. With five uploads of 40 MiB at 20 Mbit/s on separate processes, both boto3 calls and the aws CLI had failed after 61 s, and then succeeded after 103 to 122 s. But a response
that ends within those bytes [can look like a success](order-3-browser-takes-status-prefix-for-200.md).

**Workaround.** Run fewer large uploads at once, or raise the read timeout. Every upload in the table succeeded with one of 200 s.

**Tests.** Both are expected to fail.
