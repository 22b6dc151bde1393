# s3-2: a delete with a false time condition deleted the object

A model that tested the product found it. A future or unusually formatted date, or `If-Unmodified-Since`, made the delete
unconditional.

**Cause and fix.** See [s3-7](s3-7-empty-copy-source-truncates-object.md). The gateway also parses the conditions of reads and
copy sources itself, in every date form of RFC 9110. A copy refuses an invalid date, and a read ignores it as that RFC requires.

**Test.** `TestGateway/*/AmbiguousWritesChangeNothing`, `TestGateway/*/ReadConditionsAreNeverDropped`.

**Cost.** A future `If-Modified-Since` gives 304.
