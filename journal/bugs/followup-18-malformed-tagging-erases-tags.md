# followup-18: a malformed tagging document erased the tags

A model that tested the product found it. A document with `Tagset` for `TagSet` got status 200, and left no tags.

**Cause.** `xml.Unmarshal` skips unknown elements.

**Fix.** The document is parsed strictly, and needs its `TagSet`. CompleteMultipartUpload skipped a misspelled `Part` in the same way, and stored the
object without it, and DeleteObjects skipped a misspelled `Object`. Both give `MalformedXML`.

**Test.** `TestGateway/*/MisspelledElementsAreRefused`.

**Regression (conditions-4).** A model that tested the fix found that the strict parser counted a byte order mark, and each part of a text with CDATA, as
stray text. It now accepts both in every document.
