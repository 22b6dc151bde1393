# core-1: adding regions to a vetted fleet refused every upload until the new nodes were vetted

**Found by** a model that tested the product. Two new regions lowered the region cap to 27, so the 80 vetted nodes of the first could not take the
29 pieces that an upload needed on them.

**Three requirements contradict each other here.** The cap is 27, an upload needs 29 pieces on vetted nodes, and a fleet with enough healthy nodes accepts
uploads. All vetted nodes are in one region, and 29 > 27. The cap yields, because its purpose survives: the upload still needs 29 pieces outside that region.
With up to four vetted owners, 29 > 4 x 6 gives the same result for the owner cap.

**Fix.** If the caps admit fewer than 34 vetted nodes, an upload still takes 34. From feature version 3 the commit lists them. Those beyond the cap are excess, so
health and the two-region guarantee keep their meaning. The owner cap rises instead, because 6 healthy and 28 excess slots would limit health to 52.
[core-3](core-3-repair-moves-data-to-unvetted-nodes.md) has the failed attempt.

**Where the caps yield.** Let the caps admit r vetted pieces. For r < 29 the contradiction is certain. For r from 29 to 33 it arises as soon as r - 28 puts fail, which selection cannot
know beforehand; [placement-3](placement-3-one-vetted-node-fails-every-upload.md) shows what a limit of 29 did. An upload exceeds no cap for r >= 34, or with fewer than 80 vetted nodes, which
[random fleets](placement-random-fleets.md) check. Two deviations are choices, not contradictions: repair and exits keep 31 vetted pieces beyond the caps, and the owner cap rises for the
[worst placement](fleet-4-new-nodes-lower-owner-cap-and-block-uploads.md). Without the first, acknowledged objects were lost with the new nodes, and without the second, segments stayed injured.
Neither weakens [the survival of an owner](holders-1-new-nodes-remove-owner-cap.md) by an upload.

**Tests.** `TestCommitKeepsVettedPiecesBeyondTheRegionCap` fails without the fix. `TestUploadMustSurviveItsUnvettedHolders` covers the selection.

**Cost.** Until the new nodes are vetted, an upload has a health as low as 60, and waits for up to 75 of its 80 puts.
