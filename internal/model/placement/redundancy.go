package placement

// redundancy counts the pieces of an upload, and those that remain after each correlated failure.
type redundancy struct {
	healthyCount int
	// The other counts include the pieces beyond the caps.
	pieceCount         int
	outsideRegionCount int
	outsideOwnerCount  int
	vettedCount        int
}

func (occupancy *Occupancy) measureRedundancy() redundancy {
	pieceCount := occupancy.healthyCount + len(occupancy.waivedHolders)
	return redundancy{
		healthyCount:       occupancy.healthyCount,
		pieceCount:         pieceCount,
		outsideRegionCount: pieceCount - occupancy.countLargestRegionPieces(),
		outsideOwnerCount:  pieceCount - occupancy.countLargestOwnerPieces(),
		vettedCount:        occupancy.countVettedPieces(),
	}
}

// isImprovementOf reports whether counts has a higher healthyCount than previous, and no lower count.
func (counts redundancy) isImprovementOf(previous redundancy) bool {
	return counts.healthyCount > previous.healthyCount &&
		counts.pieceCount >= previous.pieceCount &&
		counts.outsideRegionCount >= previous.outsideRegionCount &&
		counts.outsideOwnerCount >= previous.outsideOwnerCount &&
		counts.vettedCount >= previous.vettedCount
}
