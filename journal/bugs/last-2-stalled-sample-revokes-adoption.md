# last-2: an abandoned sample of a node's logs counts as a clean one

**Found by** a model that tested the product. With reads delayed by 25 s, a node ran from a partly erased store. After such a start of an adopted store, the next one was refused.

**Cause.** A timeout or a read error counted as an intact record. The exemption of adopted logs ended with any sample of the whole store that was within the limit, so also
when the store had grown. It was then refused once the new pieces were deleted.

**Fix.** An unread record is unknown. The start is refused if most of the sample is, and the limit applies to the rest. Adopted logs have their own sample, and stay exempt until at most 0.5% of it
is erased or unread.

**Tests.** `TestUnreadSampleNeitherPassesAStoreNorEndsItsExemption` and `TestExemptionOfAdoptedLogsOutlastsTheGrowthOfTheStore`. The script passes on separate processes.

**Cost.** A disk that hangs for 20 s early in the sample ends that start. A store with exempt logs reads up to 4,096 more headers at each start.
