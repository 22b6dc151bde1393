# witness-3: a write whose `If-Match` lists the current ETag among others gets 412 or 503

A model that tested the product found it. PUT and DELETE got 412, and a copy onto itself with a checksum algorithm always got 503.

**Cause.** The commit compared the whole list with the ETag. The copy split the list, and so took each refusal for a concurrent overwrite.

**Fix.** A write with a list gets `501 NotImplemented`, like other unsupported conditions. The copy compares ETags as the commit does.

**Cost.** A list without the current ETag gets 501 too, instead of 412. No such write succeeded before.

**Test.** `TestReplacement/WriteRefusesAListOfETags` in `internal/gateway`.
