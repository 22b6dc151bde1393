# client-5: uploads of unknown size deadlock if no temporary file can be written

**Found by** a model that tested the product: three `Put` calls with one producer never returned.

**Cause.** Two uploads held the whole plaintext budget and could not spill. The third waited for memory, which blocked the producer.

**Fix.** A segment that has received no data for 15 s, while others waited for its memory, tries to spill again. If that fails,
its memory is released and its upload fails with `ErrResourceExhausted` and the file's error. The idle upload fails rather than
the waiting one, so it cannot deny service to other credentials. The limit on spill files takes the same path.

**Test.** `TestIdleUploadWithoutTemporaryFileFailsInsteadOfBlockingOthers`. On separate processes the uploads ended after 15 s.

**Cost.** Without temporary files, such an upload fails even if its body would have continued.
