# gates-1: repeated ticket requests to an unavailable shard blocked the uploads to healthy ones

**Found by** a model that tested the third fix of [permits-2](permits-2-unavailable-shard-blocks-small-uploads.md), which caused it. After some shards had returned,
PUTs to healthy shards took 59 s instead of 1 s.

**Cause.** A late answer of any shard made every timed-out request repeat with its memory, also those whose own shard was still down. Each group held it for 30 s.

**Fix.** Only an answer of the request's own shard counts, and the repetitions end two timeouts after its last. A gateway never repeats, since it has no slow link.

**Test.** `TestReturnOfOneShardProlongsNoUploadToAnother` fails without the fix.

**Cost.** If a shard returns, answers only some of a Go client's waiting uploads and fails again, the others can hold their memory for up to 45 s, once.
