# sdk-6: a download reported a missing bucket that existed

A model that tested the product found it. If the bucket was recreated during a download, `Read` failed with `ErrBucketNotFound`.

**Cause.** The later lookups of a download name the old bucket's ID, and returned its refusal unchanged.

**Fix.** They return `ErrObjectChanged`, because a bucket is deleted only after its objects.

**Test.** `TestReaderReportsADeletedBucketAsAChangedObject`.

**Cost.** None known.
