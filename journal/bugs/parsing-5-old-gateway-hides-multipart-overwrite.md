# parsing-5: an old gateway answered 304 after a multipart overwrite

A model that tested the fix of [reports-52](reports-52-multipart-last-modified-hides-change.md) found it, with a gateway of 7556186
and upgraded coordinators.

**Cause.** That fix stored the initiation in `modified_unix_nanos`, which old gateways and Go programs take for the commit.

**Fix.** That field is the commit again. The date for S3 is in a new one, `multipart_date_unix_nanos`.

**Test.** `TestGateway/*/ModifiedAtIsTheTimeOfTheCompletion`.

**Cost.** During an upgrade, old and new gateways report different dates for a new multipart object. A date from one kind can then
cause a needless transfer or a 412 at the other. `nimbara ls` shows the commit.
